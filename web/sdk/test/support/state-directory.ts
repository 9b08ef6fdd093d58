/** Gives each test file its own directory for what the SDK stores between runs. */

import { mkdtempSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { afterAll } from 'vitest';

const directory = mkdtempSync(join(tmpdir(), 'dervanta-state-'));
process.env.XDG_STATE_HOME = directory;
afterAll(() => rmSync(directory, { recursive: true, force: true }));
