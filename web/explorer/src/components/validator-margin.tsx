import { useQuery } from '../chain/use-query.js';
import { useExplorer } from '../context.js';
import { formatNumber } from '../text/format.js';
import { Fact, Section } from './layout.js';
import { QueryView } from './query-view.js';

/** How many validators vote, and how many more can fail before the chain pauses. */
export function ValidatorMargin() {
  const { client } = useExplorer();
  const query = useQuery((signal) => client.unverified.getStatus({ signal }), [], 'live');
  return (
    <Section title="All validators" trust="reported">
      <QueryView query={query}>
        {({ validatorCount, chainParticipation: { liveCount, sample } }) => (
          <dl class="facts">
            <Fact label="Live">
              {formatNumber(liveCount)} of {formatNumber(validatorCount)}
            </Fact>
            <Fact label="Margin">
              {sample === null
                ? 'No sample of the votes yet'
                : `At most ${formatNumber(sample.margin)} more can fail without pausing the chain`}
            </Fact>
          </dl>
        )}
      </QueryView>
    </Section>
  );
}
