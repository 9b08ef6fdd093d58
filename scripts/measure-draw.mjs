// Times the TypeScript SDK's verification of a settled draw, from a node or from an exported proof.
//
// Usage: node scripts/measure-draw.mjs DEVNET_JSON DRAW|PROOF_FILE

import { readFile } from 'node:fs/promises';
import { Client } from '../web/sdk/dist/index.js';

const [manifestPath, source] = process.argv.slice(2);
const manifest = JSON.parse(await readFile(manifestPath, 'utf8'));
const { chain_id: chainId, checkpoint_url: checkpointUrl } = manifest;
const endpoints = manifest.nodes.map((node) => node.api_url);
const client = await Client.connect({ chainId, endpoints, checkpointUrl, checkpointStore: null });

const startTimeMs = performance.now();
const { winners } = /^\d+$/.test(source)
  ? await client.verifyDraw(Number(source))
  : await client.verifyDrawProof(await readFile(source, 'utf8'));
console.log(
  `${winners.length} winners verified in ${Math.round(performance.now() - startTimeMs)} ms`,
);
