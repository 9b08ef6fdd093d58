import type { DrawStatus, Group } from '@dervanta/sdk';
import { useLocation } from 'preact-iso/router';

import { Page, Section, Tabs } from '../components/layout.js';
import { PagedView } from '../components/paged-view.js';
import { TrustBadge } from '../components/status.js';
import { renderDrawTile } from '../components/tiles.js';
import { useExplorer } from '../context.js';
import { abbreviateHex, formatCount, formatIdentifier, formatNumber } from '../text/format.js';
import { GROUP_DESCRIPTION, GroupStageBadge } from './group.js';

/** A draw is `closed` for only one block, so that status has no tab. */
const DRAW_TABS = ['open', 'settled', 'refunded', 'cancelled'] as const;
const GROUP_TABS = ['active', 'qualified', 'retired'] as const;

export function DrawList({
  status,
  previewLength,
}: {
  status: DrawStatus['type'];
  previewLength?: number;
}) {
  const { client } = useExplorer();
  // A finished draw leaves the state, and so the lists, after a while.
  const isFinished = status !== 'open' && status !== 'closed';
  return (
    <>
      <PagedView
        listKey={status}
        openList={(options) => client.unverified.listDraws({ ...options, status })}
        renderEntry={renderDrawTile}
        layout="tiles"
        emptyText={`No ${isFinished ? 'recent ' : ''}draw is ${status}.`}
        previewLength={previewLength}
      />
      {isFinished && previewLength === undefined && (
        <p class="muted small">
          The list has only recent draws. Search for an older one by its number.
        </p>
      )}
    </>
  );
}

export function DrawsPage() {
  const { player } = useExplorer();
  const { query } = useLocation();
  const status = DRAW_TABS.find((tab) => tab === query.status) ?? 'open';
  const tabs = DRAW_TABS.map((tab) => ({
    label: formatIdentifier(tab),
    href: `/draws?status=${tab}`,
    isCurrent: tab === status,
  }));
  return (
    <Page
      title="Draws"
      subtitle="The first beacon after a draw closes picks its winners."
      actions={
        player && (
          <a class="button primary" href="/draws/new">
            Create a draw
          </a>
        )
      }
    >
      <div class="stack">
        <div class="row spread">
          <Tabs label="Status" tabs={tabs} />
          <TrustBadge trust="reported" />
        </div>
        <DrawList status={status} />
      </div>
    </Page>
  );
}

export function GroupsPage() {
  const { client } = useExplorer();
  const { query } = useLocation();
  const stage = GROUP_TABS.find((tab) => tab === query.stage) ?? 'active';
  const tabs = GROUP_TABS.map((tab) => ({
    label: formatIdentifier(tab),
    href: `/groups?stage=${tab}`,
    isCurrent: tab === stage,
  }));
  return (
    <Page title="Groups" subtitle={GROUP_DESCRIPTION}>
      <Section title={`${formatIdentifier(stage)} groups`} trust="reported" isPlain>
        <PagedView
          listKey={stage}
          openList={(options) => client.unverified.listGroups({ ...options, stage })}
          renderEntry={renderGroupTile}
          layout="tiles"
          emptyText={`The node lists no ${stage} group.`}
          isStatic
        />
        <Tabs label="Stage" tabs={tabs} />
      </Section>
    </Page>
  );
}

function renderGroupTile({ groupId, stage, publicKey, members }: Group) {
  return (
    <li key={groupId}>
      <a class="card tile" href={`/group/${groupId}`}>
        <div class="stack narrow">
          <p class="row spread">
            <strong>Group {formatNumber(groupId)}</strong>
            <GroupStageBadge stage={stage} />
          </p>
          <p class="row spread muted small">
            <code>{abbreviateHex(publicKey)}</code>
            {members && formatCount(members.length, 'member')}
          </p>
        </div>
      </a>
    </li>
  );
}
