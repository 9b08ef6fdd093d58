import {
  formatAddress,
  type Hex,
  type Owner,
  type Prize,
  type Reference,
  type SignerId,
  type VerifiedBeacon,
} from '@dervanta/sdk';
import { useContext, useEffect, useState } from 'preact/hooks';

import { ExplorerContext, useExplorer } from '../context.js';
import {
  abbreviateHex,
  formatCoins,
  formatDuration,
  formatNumber,
  formatTimestamp,
} from '../text/format.js';
import { formatAmount } from '../text/market.js';
import type { IndexKind } from '../text/parse.js';
import { sanitizeName } from '../text/sanitize.js';
import { Icon } from './icon.js';
import { Fact } from './layout.js';
import { TrustBadge } from './status.js';

const CLOCK_INTERVAL_MS = 1000;

/** A name that a user chose. `<bdi>` keeps right-to-left text from reordering its context. */
export function Name({ name }: { name: string }) {
  return <bdi class="name">{sanitizeName(name)}</bdi>;
}

interface IndexLinkProps {
  kind: IndexKind;
  index: number;
  /** Omits the noun, where a label already names it. */
  isBare?: boolean;
}

/** A link such as "account 12". It marks the visitor's own account. */
export function IndexLink({ kind, index, isBare = false }: IndexLinkProps) {
  // The start-up page has no context.
  const player = useContext(ExplorerContext)?.player;
  const isOwn = kind === 'address' && player?.account.value === index;
  const noun = kind === 'address' ? 'account' : kind;
  return (
    <a class="nowrap" href={`/${kind}/${index}`}>
      {`${isBare ? '' : `${noun} `}${formatNumber(index)}${isOwn ? ' (you)' : ''}`}
    </a>
  );
}

/** A link to a record, or the step of the same transaction that creates it. */
export function RecordLink({ kind, index }: { kind: IndexKind; index: number | Reference }) {
  if (typeof index === 'number') return <IndexLink kind={kind} index={index} />;
  return (
    <>
      the {kind === 'address' ? 'account' : kind} from step {index.createdBy + 1}
    </>
  );
}

export function SignerLabel({ signer }: { signer: SignerId }) {
  if (signer.type === 'account') return <IndexLink kind="address" index={signer.id} />;
  return (
    <span class="nowrap">
      key <code>{abbreviateHex(signer.publicKey)}</code>
    </span>
  );
}

/** The fact that names the block whose state proves the other facts of a list. */
export function StateHeightFact({ height }: { height: number }) {
  return (
    <Fact label="As of">
      <IndexLink kind="block" index={height} />
    </Fact>
  );
}

/** The group that signed `beacon`. Under protocol version 1, only its key is proven, not its ID. */
export function SignerLink({ beacon }: { beacon: VerifiedBeacon }) {
  return (
    <>
      <IndexLink kind="group" index={beacon.groupId} />
      {!beacon.selection && (
        <>
          {' '}
          <TrustBadge trust="reported" />
        </>
      )}
    </>
  );
}

export function OwnerLink({ owner }: { owner: Owner }) {
  if (owner.type === 'burned') return <>Nobody</>;
  if (owner.type === 'account') return <IndexLink kind="address" index={owner.id} />;
  return (
    <>
      <IndexLink kind={owner.type} index={owner.id} />, as a prize
    </>
  );
}

export function PrizeLabel({ prize }: { prize: Prize }) {
  if (prize.type === 'asset') return <>{formatAmount(prize.asset, prize.amount)}</>;
  return prize.type === 'coins' ? (
    <>{formatCoins(prize.amount)}</>
  ) : (
    <IndexLink kind="item" index={prize.id} />
  );
}

/** A hash, key or signature in full, with a button that copies it. */
export function HexValue({ hex, label }: { hex: Hex; label: string }) {
  const [copiedHex, setCopiedHex] = useState<Hex>();
  const copyHex = () => navigator.clipboard.writeText(hex).then(() => setCopiedHex(hex));
  return (
    <span class="hex">
      <code>{hex}</code>
      {isSecureContext && (
        <button
          class="quiet"
          aria-label={copiedHex === hex ? 'Copied' : `Copy ${label}`}
          onClick={() => void copyHex().catch(() => setCopiedHex(undefined))}
          onBlur={() => setCopiedHex(undefined)}
        >
          <Icon name={copiedHex === hex ? 'check' : 'copy'} />
        </button>
      )}
    </span>
  );
}

/** The checksummed address of `account`, with a button that copies it. */
export function AddressValue({ account }: { account: number }) {
  return <HexValue hex={formatAddress(useExplorer().client.chainId, account)} label="address" />;
}

/** The distance to `timestampMs`, such as "in 2 minutes", updated every second. */
export function RelativeTime({ timestampMs }: { timestampMs: number | bigint }) {
  const { monitor } = useExplorer();
  const [nowMs, setNowMs] = useState(monitor.getTimeMs());
  useEffect(() => {
    const timer = setInterval(() => setNowMs(monitor.getTimeMs()), CLOCK_INTERVAL_MS);
    return () => clearInterval(timer);
  }, []);
  const distanceMs = Number(timestampMs) - nowMs;
  const duration = formatDuration(Math.abs(distanceMs));
  const text =
    Math.abs(distanceMs) < CLOCK_INTERVAL_MS
      ? 'now'
      : distanceMs > 0
        ? `in ${duration}`
        : `${duration} ago`;
  return <span title={formatTimestamp(timestampMs)}>{text}</span>;
}
