import { execFile } from 'node:child_process';
import { mkdtemp, readdir, rm, writeFile } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { fileURLToPath } from 'node:url';
import { promisify } from 'node:util';
import { expect, onTestFinished, test } from 'vitest';
import { startDevnet } from './support/devnet.js';

const PACKAGE_DIRECTORY = fileURLToPath(new URL('..', import.meta.url));

async function runProgram(directory: string, program: string, ...programArguments: string[]) {
  return (
    await promisify(execFile)(program, programArguments, {
      cwd: directory,
      env: { ...process.env, XDG_STATE_HOME: directory },
    })
  ).stdout;
}

test('runs the examples from the packed archive in an empty project', async () => {
  const projectDirectory = await mkdtemp(join(tmpdir(), 'dervanta-project-'));
  onTestFinished(() => rm(projectDirectory, { recursive: true }));
  const devnet = await startDevnet();
  onTestFinished(devnet.stop);

  await runProgram(PACKAGE_DIRECTORY, 'npm', 'pack', `--pack-destination=${projectDirectory}`);
  const archiveNames = await readdir(projectDirectory);
  await writeFile(join(projectDirectory, 'package.json'), '{}');
  await runProgram(
    projectDirectory,
    'npm',
    'install',
    '--prefer-offline',
    '--no-audit',
    ...archiveNames,
  );

  const runExample = (name: string) =>
    runProgram(
      projectDirectory,
      process.execPath,
      `node_modules/@dervanta/sdk/examples/${name}`,
      devnet.directory,
    );
  expect(await runExample('run-draw.js')).toMatch(
    /^Prize 0: ticket [0-5] of account [1-3]\nPrize 1: ticket [0-5]/m,
  );

  const output = await runExample('open-loot-box.js');
  const [, height, rarity = ''] =
    /at height (\d+), and gets: (common|rare|legendary)/.exec(output) ?? [];
  expect(output).toContain(`Beacon ${Number(height) + 1} gives: ${rarity}`);
});
