import type { GroupOutcome, SignerId, Step } from '@dervanta/sdk';

import { useExplorer } from '../context.js';
import { VerifiedItem } from './item.js';
import { OperationSummary, OutcomeDetail } from './operation.js';
import { Badge } from './status.js';
import { SignerLabel } from './values.js';

export function SignerList({ signers }: { signers: SignerId[] }) {
  return (
    <>
      {signers.map((signer, index) => (
        <>
          {index > 0 && ', '}
          <SignerLabel signer={signer} />
        </>
      ))}
    </>
  );
}

/** The steps of a transaction, each with its signer, its verified items and its part of `outcome`. */
export function StepList({
  steps,
  outcome,
}: {
  steps: Step[];
  outcome?: GroupOutcome | undefined;
}) {
  return (
    <ol class="entries">
      {steps.map((step, index) => {
        const { signer, operation } = step;
        const created = outcome?.type === 'applied' ? outcome.created[index] : undefined;
        return (
          <li key={index}>
            <div class="stack narrow">
              {steps.length > 1 && (
                <p class="row spread small">
                  <span>
                    Step {index + 1}, by <SignerLabel signer={signer} />
                  </span>
                  {!outcome && <DirectionBadge step={step} steps={steps} />}
                  {outcome?.type === 'failed' && outcome.operationIndex === index && (
                    <Badge tone="danger">Failed</Badge>
                  )}
                </p>
              )}
              <p>
                <OperationSummary operation={operation} />
              </p>
              {listItems(step).map((id) => (
                <VerifiedItem key={id} id={id} />
              ))}
              {created && created.type !== 'nothing' && (
                <p class="small">
                  <OutcomeDetail outcome={{ type: 'applied', created }} operation={operation} />
                </p>
              )}
            </div>
          </li>
        );
      })}
    </ol>
  );
}

/** Says whether a transfer leaves or enters the visitor's account, unless another step names its item too. */
function DirectionBadge({ step, steps }: { step: Step; steps: Step[] }) {
  const [{ signer, operation }, account] = [step, useExplorer().player?.account.value];
  if (operation.type !== 'transfer' && operation.type !== 'transfer_item') return null;
  const otherItems = steps.filter((other) => other !== step).flatMap(listItems);
  if (
    'item' in operation &&
    (typeof operation.item !== 'number' || otherItems.includes(operation.item))
  )
    return null;
  if (signer.type === 'account' && signer.id === account)
    return <Badge tone="warning">You give</Badge>;
  return operation.recipient === account ? <Badge tone="success">You receive</Badge> : null;
}

function listItems({ operation }: Step): number[] {
  const ids =
    operation.type === 'create_draw'
      ? operation.prizes.map((prize) => prize.type === 'item' && prize.id)
      : ['item' in operation && operation.item];
  return ids.filter((id) => typeof id === 'number');
}
