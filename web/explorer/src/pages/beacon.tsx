import type { VerifiedBeacon } from '@dervanta/sdk';

import { useHeightQuery } from '../chain/use-query.js';
import { Fact, HeightLinks, Page, Section } from '../components/layout.js';
import { QueryView } from '../components/query-view.js';
import { EmptyState } from '../components/status.js';
import { HexValue, IndexLink, SignerLink } from '../components/values.js';
import { useExplorer } from '../context.js';
import { formatCount, formatNumber } from '../text/format.js';

export function BeaconPage({ index: height }: { index: number }) {
  return (
    <Page
      title={`Beacon ${formatNumber(height)}`}
      subtitle="A group has only one valid signature for each height, so nobody can choose it."
      actions={<HeightLinks kind="beacon" height={height} firstHeight={1} />}
    >
      {height === 0 ? (
        <EmptyState>Genesis has no beacon. The first is that of height 1.</EmptyState>
      ) : (
        <BeaconView height={height} />
      )}
    </Page>
  );
}

function BeaconView({ height }: { height: number }) {
  const { client } = useExplorer();
  const query = useHeightQuery(height, (signal) => client.getBeacon(height, { signal }));
  return <QueryView query={query}>{(beacon) => <BeaconFacts {...beacon} />}</QueryView>;
}

function BeaconFacts(beacon: VerifiedBeacon) {
  return (
    <Section title="Beacon" trust="verified">
      <dl class="facts">
        <Fact label="Randomness">
          <HexValue hex={beacon.randomness} label="randomness" />
        </Fact>
        <Fact label="Block">
          <IndexLink kind="block" index={beacon.height} isBare />
        </Fact>
        <Fact label="Signed by">
          <SignerLink beacon={beacon} />
          {beacon.selection &&
            `, which the previous beacon selected among ${formatCount(beacon.selection.activeGroupCount, 'group')}`}
        </Fact>
        <Fact label="Group key">
          <HexValue hex={beacon.groupPublicKey} label="group key" />
        </Fact>
        <Fact label="Signature">
          <HexValue hex={beacon.signature} label="signature" />
        </Fact>
        <Fact label={beacon.height === 1 ? 'Chain ID' : 'Previous signature'}>
          <HexValue hex={beacon.previousSignature} label="previous signature" />
        </Fact>
        <Fact label="Signed message">
          <HexValue hex={beacon.message} label="signed message" />
        </Fact>
      </dl>
    </Section>
  );
}
