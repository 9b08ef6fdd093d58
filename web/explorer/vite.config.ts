import { availableParallelism } from 'node:os';
import { defineConfig } from 'vitest/config';

/** `restrictConnections` narrows `connect-src` to the origins in `/config.json` at start-up. */
const CONTENT_SECURITY_POLICY = [
  "default-src 'none'",
  "script-src 'self'",
  "style-src 'self'",
  "img-src 'self'",
  'connect-src http: https:',
  "base-uri 'none'",
  "form-action 'none'",
  "require-trusted-types-for 'script'",
  "trusted-types 'none'",
].join('; ');

export default defineConfig({
  plugins: [
    {
      name: 'content-security-policy',
      transformIndexHtml: () => [
        {
          tag: 'meta',
          attrs: { 'http-equiv': 'Content-Security-Policy', content: CONTENT_SECURITY_POLICY },
          injectTo: 'head-prepend',
        },
      ],
    },
  ],
  build: { modulePreload: false, license: { fileName: 'licenses.txt' } },
  test: {
    // Each browser test file runs a devnet and a browser, and often waits for a block.
    maxWorkers: Math.max(2, Math.floor(availableParallelism() / 8)),
    setupFiles: ['../sdk/test/support/state-directory.ts'],
    testTimeout: 180_000,
    hookTimeout: 120_000,
  },
});
