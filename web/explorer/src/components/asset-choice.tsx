/** Nodes list prices in one asset at a time. These components lead to the other assets. */

import { COIN, type PagedList } from '@dervanta/sdk';
import type { ComponentChildren } from 'preact';

import { readFilledPage } from '../chain/pages.js';
import { useQuery } from '../chain/use-query.js';
import { useExplorer } from '../context.js';
import { sanitizeName } from '../text/sanitize.js';
import { SelectField } from './form.js';

const OFFERED_ASSET_COUNT = 200;
/** Each searched asset costs a request. */
const SEARCHED_ASSET_COUNT = 12;

/** Selects the coin, one of the newest assets, or `asset`. Its value suits `readAsset`. */
export function AssetSelect({ label, asset }: { label: string; asset: number }) {
  const { unverified } = useExplorer().client;
  const query = useQuery(
    (signal) => unverified.listAssets({ limit: OFFERED_ASSET_COUNT, signal }).getPage(),
    [],
  );
  const defaultValue = asset === COIN ? '' : String(asset);
  const options = new Map([[defaultValue, defaultValue]]).set('', 'Coins');
  for (const { id, terms } of query.status === 'ready' ? query.value.entries : [])
    options.set(String(id), `${id}: \u2068${sanitizeName(terms.name)}\u2069`);
  return <SelectField label={label} options={options} defaultValue={defaultValue} />;
}

interface OtherAssetsProps {
  /** Identifies the lists. Another value searches again. */
  listKey: string;
  openList: (
    asset: number,
    options: { limit: number; signal: AbortSignal },
  ) => Pick<PagedList<unknown>, 'getPage'>;
  children: (asset: number) => ComponentChildren;
}

/** Renders `children` for each of the newest assets whose list has an entry. */
export function OtherAssets({ listKey, openList, children }: OtherAssetsProps) {
  const { unverified } = useExplorer().client;
  const query = useQuery(
    async (signal) => {
      const { entries } = await unverified
        .listAssets({ limit: SEARCHED_ASSET_COUNT, signal })
        .getPage();
      const pages = await Promise.all(
        entries.map(({ id }) => readFilledPage(openList(id, { limit: 1, signal }))),
      );
      return entries.filter((_, index) => pages[index]?.entries.length).map(({ id }) => id);
    },
    [listKey],
  );
  return <>{query.status === 'ready' && query.value.map(children)}</>;
}
