/** The visitor's signature on a transaction that another party has composed. */

import {
  type AccountEffect,
  type BodyDescription,
  listMissingSigners,
  type SignerId,
  type Transaction,
  WalletError,
} from '@dervanta/sdk';
import type { ComponentChildren } from 'preact';
import { useState } from 'preact/hooks';
import { useLocation } from 'preact-iso/router';

import { useQuery } from '../chain/use-query.js';
import { Form } from '../components/form.js';
import { Section } from '../components/layout.js';
import { QueryView } from '../components/query-view.js';
import { Notice } from '../components/status.js';
import { useExplorer } from '../context.js';
import { RepeatNotice } from './confirmation.js';
import { Cost } from './cost.js';
import { isEmptyEffect, NetResult, readEffectItems } from './net-result.js';
import type { Player } from './player.js';
import {
  findRefusalReason,
  getProposalPath,
  listOwnOperations,
  TAKEOVER_REASON,
} from './proposal.js';
import { formatValue } from './submission-store.js';

interface SignatureFormProps {
  transaction: Transaction;
  description: BodyDescription;
  player: Player;
  account: number;
  /** `account`, or a key that this browser stores. */
  signer: SignerId;
}

export function SignatureForm(props: SignatureFormProps) {
  const { description, account, signer } = props;
  const refusalReason = findRefusalReason(description, account, signer.type);
  if (refusalReason !== undefined) return <Refusal>{refusalReason}</Refusal>;
  return <EffectForm {...props} />;
}

function Refusal({ children }: { children: string }) {
  return (
    <Notice tone="danger" title="This site does not sign this request">
      <p>{children}</p>
    </Notice>
  );
}

/** The steps of other parties can change the visitor's account too, so every role sees its effect. */
function EffectForm(props: SignatureFormProps) {
  const [{ transaction, description, account, signer }, explorer] = [props, useExplorer()];
  const { client } = explorer;
  const query = useQuery(
    async (signal) => {
      try {
        await client.checkAcceptedVersions(transaction, account, { signal });
      } catch (error) {
        if (error instanceof WalletError) return 'irrevocable';
        throw error;
      }
      const effect = await client.predictEffect(transaction, account, { signal });
      // The visitor can consent only once both sides are on the page.
      return effect && { effect, items: await readEffectItems(explorer, effect, signal) };
    },
    [account],
    'live',
  );
  return (
    <QueryView query={query}>
      {(result) => {
        if (result === 'irrevocable')
          return <Refusal>It takes your item in a way that no cancellation could revoke.</Refusal>;
        if (!result)
          return <Refusal>The site cannot compute what you would give and receive.</Refusal>;
        const { effect, items } = result;
        if (effect.publicKey !== undefined || effect.recoveryKey !== undefined)
          return <Refusal>{TAKEOVER_REASON}</Refusal>;
        const isTrader =
          signer.type === 'account' && listOwnOperations(description, account).length > 0;
        const hasResult = isTrader || !isEmptyEffect(effect);
        return (
          <ConsentForm {...props} effect={effect}>
            {!isTrader && (
              <p>
                {signer.type === 'key'
                  ? 'You approve this purchase with the draw’s admission key.'
                  : `You are the sponsor: you pay the fee${hasResult ? '' : ', and nothing else'}.`}
              </p>
            )}
            {hasResult && (
              <>
                <p>
                  This is the result of all steps together. Check the collection and the issuer of
                  each item, since anybody can copy a name.
                </p>
                <NetResult effect={effect} items={items} steps={description.steps} />
              </>
            )}
          </ConsentForm>
        );
      }}
    </QueryView>
  );
}

interface ConsentFormProps extends SignatureFormProps {
  /** What `children` show. A change withdraws the visitor's consent. */
  effect: AccountEffect;
  children: ComponentChildren;
}

function ConsentForm({
  transaction,
  description,
  player,
  account,
  signer,
  effect,
  children,
}: ConsentFormProps) {
  const { chainId, genesis } = useExplorer().client;
  const { route } = useLocation();
  const repeatId = player.outbox.findRepeat(transaction, account)?.id;
  // A link opens this form, so one click must not suffice to sign.
  const [checkedTerms, setCheckedTerms] = useState<string>();
  const shownTerms = formatValue([effect, repeatId]);

  async function signProposal() {
    if (signer.type === 'account') await player.checkKey();
    const signed = await (signer.type === 'account'
      ? player.signTransaction(transaction)
      : player.cosignTransaction(transaction, signer.publicKey));
    const submission = await player.outbox.addTransaction(signed, account, repeatId);
    if (submission?.outcome.status === 'proposed') route(getProposalPath(signed, chainId), true);
    else if (submission) await player.outbox.sendSubmission(submission);
  }
  const maxFee = transaction.body.maxFee ?? genesis.parameters.transactionFee;
  return (
    <Section title="Your signature">
      {repeatId !== undefined && <RepeatNotice />}
      {children}
      <Cost
        description={description}
        account={account}
        quote={{ fee: maxFee, maxFee }}
        effect={effect}
      />
      <Form
        submitLabel={listMissingSigners(transaction).length > 1 ? 'Sign' : 'Sign and send'}
        isDisabled={checkedTerms !== shownTerms}
        onSubmit={signProposal}
      >
        <label class="choice">
          <input
            type="checkbox"
            checked={checkedTerms === shownTerms}
            onChange={({ currentTarget }) =>
              setCheckedTerms(currentTarget.checked ? shownTerms : undefined)
            }
          />
          I have checked what it does
        </label>
      </Form>
    </Section>
  );
}
