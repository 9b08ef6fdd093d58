import type { Validator } from '@dervanta/sdk';

import { useQuery } from '../chain/use-query.js';
import { Fact, Page, Section } from '../components/layout.js';
import { QueryView } from '../components/query-view.js';
import { Badge } from '../components/status.js';
import { ValidatorMargin } from '../components/validator-margin.js';
import { HexValue, IndexLink } from '../components/values.js';
import { useExplorer } from '../context.js';
import { formatCoins, formatIdentifier, formatNumber } from '../text/format.js';

const TEXT_BY_EXIT_WAIT_REASON: Record<NonNullable<Validator['exitWaitReason']>, string> = {
  epoch_end: 'The end of the epoch; it is first in the queue',
  earlier_exits: 'Validators that requested their exits earlier',
  too_few_groups: 'New groups, since too few could sign without it',
  too_few_validators: 'Another validator, since fewer than four would remain',
  pending_join: 'Its own entry into the validator set',
  too_few_voters: 'The return or ejection of absent validators, since the quorum needs its votes',
  other: 'A reason that this explorer does not know',
};

export function ValidatorPage({ index }: { index: number }) {
  const { client } = useExplorer();
  const query = useQuery(
    (signal) => client.unverified.getValidator(index, { signal }),
    [index],
    'live',
  );
  return (
    <Page
      title={`Validator ${formatNumber(index)}`}
      subtitle="Validators propose and confirm blocks. One that cheats loses its bond."
    >
      <QueryView query={query}>
        {(validator) => (
          <>
            <ValidatorFacts {...validator} />
            <ParticipationFacts {...validator.participation} />
            <ValidatorMargin />
          </>
        )}
      </QueryView>
    </Page>
  );
}

function ValidatorFacts(validator: Validator) {
  const { stage, exitWaitReason, joinHeight, exitHeight, unlockHeight } = validator;
  const heights = {
    'Join height': joinHeight,
    'Exit height': exitHeight,
    'Unlock height': unlockHeight,
  };
  return (
    <Section title="Registration" trust="reported">
      <dl class="facts">
        <Fact label="Stage">
          <Badge tone={stage === 'active' ? 'info' : 'neutral'}>{formatIdentifier(stage)}</Badge>
        </Fact>
        {exitWaitReason !== null && (
          <Fact label="Exit waits for">{TEXT_BY_EXIT_WAIT_REASON[exitWaitReason]}</Fact>
        )}
        <Fact label="Owner">
          <IndexLink kind="address" index={validator.owner} />
        </Fact>
        <Fact label="Bond">{formatCoins(validator.bond)}</Fact>
        {Object.entries(heights).map(
          ([label, height]) =>
            height !== null && (
              <Fact key={label} label={label}>
                {formatNumber(height)}
              </Fact>
            ),
        )}
        <Fact label="Groups">{formatNumber(validator.groupCount)}</Fact>
        <Fact label="Identity key">
          <HexValue hex={validator.identityKey} label="identity key" />
        </Fact>
      </dl>
    </Section>
  );
}

function ParticipationFacts(participation: Validator['participation']) {
  const { live, signedSampleCount, sampleCount } = participation;
  return (
    <Section title="Participation" trust="reported">
      <dl class="facts">
        <Fact label="Recent votes">
          <Badge tone={live ? 'info' : 'neutral'}>{live ? 'Live' : 'Not live'}</Badge>
        </Fact>
        <Fact label="Samples with its vote">
          {formatNumber(signedSampleCount)} of {formatNumber(sampleCount)} in this epoch
        </Fact>
        <Fact label="Unpaid income">{formatCoins(participation.unpaidIncome)}</Fact>
        <Fact label="Total income">{formatCoins(participation.totalIncome)}</Fact>
      </dl>
    </Section>
  );
}
