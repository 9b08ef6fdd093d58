import { availableParallelism } from 'node:os';
import { defineConfig } from 'vitest/config';

export default defineConfig({
  test: {
    include: ['test/**/*.test.ts'],
    setupFiles: ['test/support/state-directory.ts'],
    testTimeout: 120_000,
    hookTimeout: 120_000,
    // Each integration test file runs a devnet of its own.
    maxWorkers: Math.min(8, Math.ceil(availableParallelism() / 2)),
  },
});
