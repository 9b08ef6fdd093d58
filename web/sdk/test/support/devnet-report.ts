/** What a failed test prints about its devnet. */

import { existsSync, readFileSync } from 'node:fs';
import { join } from 'node:path';
import type { RunnerTask } from 'vitest';

const LOG_TAIL_LINE_COUNT = 25;

/** Returns whether `task`, one of its hooks, or any task within it has failed so far. */
export function hasFailure(task: RunnerTask): boolean {
  return task.result?.state === 'fail' || ('tasks' in task && task.tasks.some(hasFailure));
}

/** Returns the exit status of each node, by index, whose exit `supervisorOutput` reports. */
export function parseExitStatuses(supervisorOutput: string): Map<number, string> {
  const matches = supervisorOutput.matchAll(/^Node (\d+) exited with ([^;]+);/gm);
  return new Map([...matches].map(([, index, status = '']) => [Number(index), status]));
}

/** Returns `supervisorOutput`, and the exit status and the log tail of each node in `directory`. */
export function formatReport(
  directory: string,
  nodeCount: number,
  supervisorOutput: string,
): string {
  const exitStatuses = parseExitStatuses(supervisorOutput);
  const sections = Array.from({ length: nodeCount }, (_, index) => {
    const logPath = join(directory, 'nodes', String(index), 'node.log');
    const log = existsSync(logPath) ? readFileSync(logPath, 'utf8') : '';
    const tail = log.trimEnd().split('\n').slice(-LOG_TAIL_LINE_COUNT).join('\n');
    return `--- Node ${index}: ${exitStatuses.get(index) ?? 'no exit reported'}\n${tail}\n`;
  });
  return `--- Supervisor\n${supervisorOutput}${sections.join('')}`;
}
