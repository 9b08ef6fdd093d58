import type { Group } from '@dervanta/sdk';

import { useQuery } from '../chain/use-query.js';
import { Fact, Page, Section } from '../components/layout.js';
import { QueryView } from '../components/query-view.js';
import { Badge } from '../components/status.js';
import { HexValue, IndexLink, StateHeightFact } from '../components/values.js';
import { useExplorer } from '../context.js';
import { formatIdentifier, formatNumber } from '../text/format.js';

export const GROUP_DESCRIPTION =
  'Random groups of validators take turns to sign the beacon. No member knows its group’s secret key.';

export function GroupStageBadge({ stage }: { stage: Group['stage'] }) {
  return <Badge tone={stage === 'active' ? 'info' : 'neutral'}>{formatIdentifier(stage)}</Badge>;
}

export function GroupPage({ index }: { index: number }) {
  const { client } = useExplorer();
  const query = useQuery(
    (signal) =>
      Promise.all([client.unverified.getGroup(index, { signal }), client.getGroupKeys({ signal })]),
    [index],
  );
  return (
    <Page title={`Group ${formatNumber(index)}`} subtitle={GROUP_DESCRIPTION}>
      <QueryView query={query}>
        {([group, keys]) => {
          const activeKey = keys.value.find(({ groupId }) => groupId === index);
          return (
            <>
              <Section title="Key" trust={activeKey ? 'verified' : 'reported'}>
                <dl class="facts">
                  <Fact label="Stage">
                    <GroupStageBadge stage={activeKey ? 'active' : group.stage} />
                  </Fact>
                  <Fact label="Public key">
                    <HexValue hex={(activeKey ?? group).publicKey} label="public key" />
                  </Fact>
                  <StateHeightFact height={keys.height} />
                </dl>
              </Section>
              <Membership {...group} />
            </>
          );
        }}
      </QueryView>
    </Page>
  );
}

function Membership(group: Group) {
  const {
    activationHeight,
    retirementHeight,
    expiryHeight,
    departedCount,
    departureLimit,
    members,
  } = group;
  return (
    <Section title="Membership" trust="reported">
      <dl class="facts">
        <Fact label="Active after">
          <IndexLink kind="block" index={activationHeight} />
        </Fact>
        {retirementHeight !== null && (
          <Fact label="Retired in">
            <IndexLink kind="block" index={retirementHeight} />
          </Fact>
        )}
        {expiryHeight !== null && (
          <Fact label="Lifetime ends">at height {formatNumber(expiryHeight)}</Fact>
        )}
        {departedCount !== null && departureLimit !== null && (
          <Fact label="Departures">
            {formatNumber(departedCount)}; the group retires at {formatNumber(departureLimit)}
          </Fact>
        )}
        {members && <Fact label="Members">{formatNumber(members.length)}</Fact>}
        {members && (
          <Fact label="Validator IDs">
            <span class="small">
              {members.map((member, index) => (
                <>
                  {index > 0 && ', '}
                  <IndexLink kind="validator" index={member} isBare />
                </>
              ))}
            </span>
          </Fact>
        )}
      </dl>
    </Section>
  );
}
