import { computeTransactionId, type Hex, type TransactionBody } from '@dervanta/sdk';
import type { ComponentChildren } from 'preact';

import { useQuery } from '../chain/use-query.js';
import { useExplorer } from '../context.js';
import { formatNumber } from '../text/format.js';
import { BodySummary, OutcomeDetail } from './operation.js';
import { Notice, TrustBadge } from './status.js';

const APPEARANCE_BY_OUTCOME = {
  applied: { tone: 'success', title: 'Final before the relaunch' },
  failed: { tone: 'danger', title: 'Failed before the relaunch' },
  absent: { tone: 'warning', title: 'Not executed' },
} as const;

interface PreviousOutcomeProps {
  chainId: Hex;
  body: TransactionBody;
  action?: ComponentChildren;
  /** The content while no archive has proven an outcome. */
  children: ComponentChildren;
}

/** The proven outcome of `body` on the chain `chainId`, if a relaunch has replaced that chain. */
export function PreviousOutcome({ chainId, body, action, children }: PreviousOutcomeProps) {
  const { previousChains } = useExplorer();
  const id = computeTransactionId(chainId, body);
  const query = useQuery(
    async (signal) => {
      if (!previousChains.chainIds.includes(chainId)) return undefined;
      const chain = await previousChains.connectChain(chainId, signal);
      return chain.getReceipt(id, body, { signal });
    },
    [id],
  );
  if (query.status !== 'ready' || query.value === undefined) return <>{children}</>;
  const receipt = query.value;
  return (
    <Notice {...APPEARANCE_BY_OUTCOME[receipt?.value.type ?? 'absent']} action={action}>
      <BodySummary body={body} />
      <p>
        {receipt ? (
          <>
            <OutcomeDetail outcome={receipt.value} operation={body.operation} /> Its receipt is in
            block {formatNumber(receipt.height)} of the previous chain.
          </>
        ) : (
          'The previous chain never included it, and it cannot execute now. It cost nothing.'
        )}{' '}
        <TrustBadge trust="verified" />
      </p>
    </Notice>
  );
}
