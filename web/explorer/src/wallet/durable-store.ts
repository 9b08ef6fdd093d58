import { type Signal, signal } from '@preact/signals';

const STORE_NAME = 'entries';

export type Entries = Map<string, string>;

/**
 * A small map of strings in IndexedDB, which all tabs share. An update is atomic, and on disk when
 * it resolves. `localStorage` offers neither: a browser writes it seconds later.
 */
export class DurableStore {
  /** The entries as of this tab's last transaction. Another tab's update starts one. */
  readonly entries: Signal<ReadonlyMap<string, string>> = signal(new Map());
  readonly #channel: BroadcastChannel;

  private constructor(private readonly database: IDBDatabase) {
    this.#channel = new BroadcastChannel(database.name);
    this.#channel.onmessage = () => void this.loadEntries();
  }

  static async open(name: string): Promise<DurableStore> {
    const request = indexedDB.open(name);
    request.onupgradeneeded = () => request.result.createObjectStore(STORE_NAME);
    return new DurableStore(await waitForRequest(request));
  }

  loadEntries(): Promise<Entries> {
    return this.updateEntries((entries) => entries);
  }

  /** Calls `update` with the current entries, and stores its changes to them unless it throws. */
  async updateEntries<T>(update: (entries: Entries) => T): Promise<T> {
    const transaction = this.database.transaction(STORE_NAME, 'readwrite', {
      durability: 'strict',
    });
    const store = transaction.objectStore(STORE_NAME);
    const [keys, values] = await Promise.all([
      waitForRequest(store.getAllKeys()),
      waitForRequest(store.getAll()),
    ]);
    const oldEntries = new Map(keys.map((key, index) => [key as string, values[index] as string]));
    const entries = new Map(oldEntries);
    const result = update(entries);
    const changedKeys = listChangedKeys(oldEntries, entries);
    for (const key of changedKeys) {
      if (entries.has(key)) store.put(entries.get(key), key);
      else store.delete(key);
    }
    await new Promise((resolve, reject) => {
      transaction.oncomplete = resolve;
      transaction.onabort = () => reject(createStorageError(transaction.error));
    });
    if (listChangedKeys(this.entries.peek(), entries).length > 0) this.entries.value = entries;
    if (changedKeys.length > 0) this.#channel.postMessage(null);
    return result;
  }
}

/** Returns the entries of `localStorage` under `prefix`, where earlier releases kept their data. */
export function listLocalEntries(prefix: string): [key: string, text: string][] {
  return Object.entries<string>(localStorage).filter(([key]) => key.startsWith(prefix));
}

function listChangedKeys(left: ReadonlyMap<string, string>, right: ReadonlyMap<string, string>) {
  return [...new Set([...left.keys(), ...right.keys()])].filter(
    (key) => left.get(key) !== right.get(key),
  );
}

function waitForRequest<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(createStorageError(request.error));
  });
}

function createStorageError(cause: DOMException | null): Error {
  return new Error(`the browser’s storage failed: ${cause?.name ?? 'AbortError'}`, { cause });
}
