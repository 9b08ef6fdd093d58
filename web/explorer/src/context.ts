import type { Client } from '@dervanta/sdk';
import { createContext } from 'preact';
import { useContext } from 'preact/hooks';

import type { CollectionCatalog } from './chain/collection-catalog.js';
import type { ChainMonitor } from './chain/monitor.js';
import type { PreviousChains } from './chain/previous-chains.js';
import type { Player } from './wallet/player.js';

/** The services that every page shares. */
export interface Explorer {
  client: Client;
  monitor: ChainMonitor;
  collections: CollectionCatalog;
  previousChains: PreviousChains;
  /** Absent without a faucet or usable storage, which makes the site read-only. */
  player: Player | undefined;
}

export const ExplorerContext = createContext<Explorer | undefined>(undefined);

export function useExplorer(): Explorer {
  const explorer = useContext(ExplorerContext);
  if (!explorer) throw new Error('the component is outside ExplorerContext');
  return explorer;
}
