import { useState } from 'preact/hooks';

import { useQuery } from '../chain/use-query.js';
import { useExplorer } from '../context.js';
import { ItemIdentity } from './item.js';
import { QueryView } from './query-view.js';

const PAGE_SIZE = 50;

interface ItemPickerProps {
  /** Also the name under which `readItems` finds the selection. */
  label: string;
  account: number;
}

/** A checkbox for each item of `account`. */
export function ItemPicker({ label, account }: ItemPickerProps) {
  return (
    <fieldset>
      <legend>{label}</legend>
      <div class="picker">
        <ItemChoices key={account} label={label} account={account} cursor={null} />
      </div>
    </fieldset>
  );
}

/** One page of choices. It appends the next, so that earlier selections stay in the form. */
function ItemChoices({ label, account, cursor }: ItemPickerProps & { cursor: string | null }) {
  const { unverified } = useExplorer().client;
  const [isExpanded, setIsExpanded] = useState(false);
  const query = useQuery(
    (signal) => unverified.listAccountItems(account, { limit: PAGE_SIZE, signal }).getPage(cursor),
    [account, cursor],
  );
  return (
    <QueryView query={query}>
      {({ entries, nextCursor }) => (
        <>
          {entries.length === 0 && cursor === null && (
            <p class="muted small">The account owns no items.</p>
          )}
          {entries.map((item) => (
            <label key={item.id} class="choice">
              <input type="checkbox" name={label} value={item.id} />
              <ItemIdentity item={item} />
            </label>
          ))}
          {nextCursor !== null &&
            (isExpanded ? (
              <ItemChoices label={label} account={account} cursor={nextCursor} />
            ) : (
              <button type="button" onClick={() => setIsExpanded(true)}>
                Show more items
              </button>
            ))}
        </>
      )}
    </QueryView>
  );
}
