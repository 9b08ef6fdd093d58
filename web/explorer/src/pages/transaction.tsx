import {
  type BodyDescription,
  describeBody,
  type GroupOutcome,
  type Hex,
  type StepOperation,
  type TransactionBody,
  type VerifiedReceipt,
} from '@dervanta/sdk';

import { classifyFailure } from '../chain/failure.js';
import { type Query, useQuery } from '../chain/use-query.js';
import { Fact, Page, Section } from '../components/layout.js';
import { OutcomeBadge, OutcomeDetail } from '../components/operation.js';
import { PlayResult } from '../components/plays.js';
import { PreviousOutcome } from '../components/previous-outcome.js';
import { QueryView } from '../components/query-view.js';
import { EmptyState, LoadingState, Notice } from '../components/status.js';
import { SignerList, StepList } from '../components/step-list.js';
import { HexValue, IndexLink, Name } from '../components/values.js';
import { useExplorer } from '../context.js';
import { formatCoins, formatNumber } from '../text/format.js';

export function TransactionPage({ id }: { id: Hex }) {
  const stores = useExplorer().player?.outbox.previousStores.value ?? [];
  const [previous] = stores.flatMap(({ chainId, submissions }) =>
    submissions.value
      .filter((submission) => submission.id === id)
      .map(({ transaction: { body } }) => ({ chainId, body })),
  );
  const view = <TransactionView id={id} />;
  return (
    <Page title="Transaction" subtitle={<HexValue hex={id} label="transaction ID" />}>
      {previous ? <PreviousOutcome {...previous}>{view}</PreviousOutcome> : view}
    </Page>
  );
}

function getFailureKind<T>(query: Query<T>) {
  return query.status === 'failed' ? classifyFailure(query.error) : undefined;
}

function TransactionView({ id }: { id: Hex }) {
  const { client } = useExplorer();
  const bodyQuery = useQuery(
    async (signal) => {
      const body = await client.getTransactionBody(id, { signal });
      return { ...body, ...describeBody(body) };
    },
    [id],
  );
  const body = bodyQuery.status === 'ready' ? bodyQuery.value : undefined;
  // Without the body's expiry, a node can still prove the receipt of a recent transaction.
  const receiptQuery = useQuery(
    (signal) => client.getReceipt(id, { expiry: body?.expiry, signal }),
    [id, body?.expiry],
  );
  const isVerified = receiptQuery.status === 'ready';
  const bodyFailure = getFailureKind(bodyQuery);
  if (bodyQuery.status === 'loading') return <LoadingState />;
  if (!body && !isVerified) {
    if (bodyFailure !== 'not_final')
      return (
        <>
          <QueryView query={bodyQuery}>{() => null}</QueryView>
          {client.genesis.previousChains && (
            <p class="muted">
              This search omits the blocks before the relaunch, in which the transaction may have
              executed.
            </p>
          )}
        </>
      );
    return (
      <Notice tone="info" title="Pending">
        <p>A node reports that it waits for a final block. The page updates by itself.</p>
      </Notice>
    );
  }
  return (
    <>
      <Section title="Request" trust={body && (isVerified ? 'verified' : 'reported')}>
        {bodyFailure === 'not_final' || bodyFailure === 'unknown' ? (
          // The receipt proves that these answers of the index are out of date or false.
          <EmptyState>No node has supplied the request yet.</EmptyState>
        ) : (
          <QueryView query={bodyQuery}>
            {(body) => (
              <RequestFacts body={body} group={isVerified ? receiptQuery.value.group : undefined} />
            )}
          </QueryView>
        )}
      </Section>
      <Section title="Receipt" trust={isVerified ? 'verified' : undefined}>
        <QueryView query={receiptQuery}>
          {({ height, value: outcome, fee, group }) => (
            <dl class="facts">
              <Fact label="Status">
                <OutcomeBadge outcome={outcome} />
              </Fact>
              <Fact label="Result">
                {group?.type === 'failed' &&
                  `Step ${group.operationIndex + 1} failed, so no step applied. `}
                {group?.type === 'applied' ? (
                  `All ${group.created.length} steps applied.`
                ) : (
                  <OutcomeDetail outcome={outcome} operation={body?.operation} />
                )}
              </Fact>
              {fee !== null && <Fact label="Fee">{formatCoins(fee)}</Fact>}
              <Fact label="Final in">
                <IndexLink kind="block" index={height} />
              </Fact>
            </dl>
          )}
        </QueryView>
      </Section>
      {isVerified && <PlayResults {...receiptQuery.value} />}
    </>
  );
}

function PlayResults({ height, value: outcome, group }: VerifiedReceipt) {
  const { chainId } = useExplorer().client;
  const result = group ?? outcome;
  const plays =
    result.type === 'applied'
      ? [result.created].flat().filter((created) => created.type === 'plays')
      : [];
  return (
    <>
      {plays.map(({ playIndex }, index) => (
        <PlayResult
          key={playIndex}
          title={plays.length > 1 ? `Prizes of purchase ${index + 1}` : 'Prizes'}
          chainId={chainId}
          height={height}
          playIndex={playIndex}
        />
      ))}
    </>
  );
}

/** `body` hashes to the transaction's ID, but only the receipt proves that its sender signed it. */
function RequestFacts({
  body,
  group,
}: {
  body: TransactionBody & BodyDescription;
  group: GroupOutcome | undefined;
}) {
  const { steps, signers, payer, memo } = body;
  return (
    <dl class="facts">
      <Fact label={steps.length > 1 ? 'Steps, all or none' : 'Operation'}>
        <StepList steps={steps} outcome={group} />
      </Fact>
      <Fact label="Sender">
        <IndexLink kind="address" index={body.sender} />
        {body.scopedKey && `, with the scoped key of grant ${formatNumber(body.scopedKey.grant)}`}
      </Fact>
      {signers.length > 1 && (
        <Fact label="Also signed by">
          <SignerList signers={signers.slice(1)} />
        </Fact>
      )}
      {payer !== body.sender && (
        <Fact label="Fee paid by">
          <IndexLink kind="address" index={payer} />
        </Fact>
      )}
      {steps.map(({ operation }) => (
        <KeyFact operation={operation} />
      ))}
      {memo !== undefined && (
        <Fact label="Memo">
          <Name name={memo} />
        </Fact>
      )}
      {body.maxFee !== undefined && <Fact label="Maximum fee">{formatCoins(body.maxFee)}</Fact>}
      <Fact label="Valid until">height {formatNumber(body.expiry)}</Fact>
    </dl>
  );
}

/** The key that `operation` gives to an account, in full. */
function KeyFact({ operation }: { operation: StepOperation }) {
  if ('publicKey' in operation)
    return (
      <Fact label={operation.type === 'create_grant' ? 'Scoped key' : 'New key'}>
        <HexValue hex={operation.publicKey} label="new key" />
      </Fact>
    );
  if (operation.type !== 'set_recovery_key' || operation.recoveryKey === null) return null;
  return (
    <Fact label="Recovery key">
      <HexValue hex={operation.recoveryKey} label="recovery key" />
    </Fact>
  );
}
