import { ClientError } from '@dervanta/sdk';

/** Reads a whole history or, if no node has that, the longest that one has. */
export async function readLongestHistory<T>(read: (fromHeight?: number) => Promise<T>): Promise<T> {
  try {
    return await read();
  } catch (error) {
    if (!(error instanceof ClientError) || error.firstHeight === undefined) throw error;
    return read(error.firstHeight);
  }
}
