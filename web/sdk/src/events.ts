/**
 * A resumable stream of beacons, blocks, changes of draws, and the activity of accounts.
 *
 * The stream always requests beacons. Each height starts with one, so only a verified beacon moves
 * the position to the next height, and a node can neither skip heights nor stall unnoticed.
 */

import { createParser, type EventSourceMessage } from 'eventsource-parser';
import type { ChainView } from './chain-view.js';
import { FormatError, NodeError, VerificationError } from './errors.js';
import {
  createExhaustedError,
  type Endpoint,
  type Endpoints,
  Rotation,
} from './network/endpoints.js';
import { readChunks, requireNodeFault } from './network/node-client.js';
import { acceptBeacon } from './reads/history.js';
import { BEACON } from './schema/chain.js';
import {
  checkArgument,
  convertField,
  defineEnum,
  defineList,
  parseJson,
  type Parser,
  U32,
  U53,
} from './schema/codec.js';
import { PLAY_ENTRY, type PlayEntry } from './schema/market.js';
import { BLOCK_ENTRY, type BlockEntry } from './schema/marketplace.js';
import {
  BLOCK,
  type Block,
  DRAW_CHANGE,
  type DrawChange,
  STATEMENT_ROW,
  type StatementRow,
} from './schema/api.js';
import { Deadline } from './timing.js';
import type { VerifiedBeacon } from './verify/beacon.js';
import { checkHeight } from './verify/proofs.js';

/** Maximum number of bytes between two events. */
const MAX_EVENT_BYTES = 1024 * 1024;
const BEACON_INDEX = 0;
const BLOCK_INDEX = 1;
const FIRST_TRANSACTION_INDEX = 2 ** 30;
const FIRST_BALANCE_INDEX = 2 ** 31;
const FIRST_HOLDING_INDEX = 3 * 2 ** 30;
const FIRST_PLAY_INDEX = 7 * 2 ** 29;
/** The index of the end of a height. No event has it. */
const FINAL_INDEX = 2 ** 32 - 1;
/** A stream without a beacon for this many round intervals, plus the request timeout, has failed. */
const BEACON_TIMEOUT_ROUND_COUNT = 3;
/** The errors after which a node can never continue the stream. */
const PERMANENT_ERROR_CODES = ['pruned', 'not_indexed', 'trust_expired'];
const CHAIN_TOPICS = ['beacon', 'block', 'draw'] as const;
const ACCOUNT_TOPICS = ['draw', 'transaction', 'balance'] as const;
const INDEX_TOPICS = ['transaction', 'balance', 'holding', 'play'] as const;
const TOPICS = [...CHAIN_TOPICS, ...INDEX_TOPICS] as const;
const ACCOUNTS = defineList(U32, 256, 1);

/** A kind of event. */
export type Topic = (typeof TOPICS)[number];

/** An event. Pass its `id` as `lastEventId` to resume after it. Only beacons are verified. */
export type ChainEvent = { id: string; height: number } & (
  | { type: 'beacon'; beacon: VerifiedBeacon }
  | { type: 'block'; unverifiedBlock: Block }
  | { type: 'draw'; unverifiedChange: DrawChange }
  | { type: 'transaction'; unverifiedTransaction: BlockEntry }
  | { type: 'balance'; unverifiedRow: StatementRow }
  | { type: 'holding'; unverifiedRow: StatementRow }
  | { type: 'play'; unverifiedPlay: PlayEntry }
);

/** Settings of a stream. */
export interface StreamOptions<T extends Topic = Topic> {
  /** Default: `beacon`, `block` and `draw`; with `accounts`, `draw`, `transaction` and `balance`. */
  topics?: readonly T[];
  /** Limits every topic but `beacon` and `block` to those of 1 to 256 accounts. It needs an indexed node. */
  accounts?: readonly number[];
  /** Starts with the height after this one. Default: the height at the call, or shortly before it. */
  after?: number;
  /** Starts after this event, whatever `after` is. */
  lastEventId?: string;
  signal?: AbortSignal;
}

/** The parts of an event ID. */
interface Position {
  height: number;
  index: number;
}

/** The state of one stream, which survives its connections. */
export class EventStream {
  readonly #topics: readonly Topic[];
  readonly #accounts: number[] | undefined;
  /** The last event that was accepted. */
  #position: Position | undefined;

  constructor(
    private readonly view: ChainView,
    private readonly endpoints: Endpoints,
    {
      accounts,
      topics = accounts ? ACCOUNT_TOPICS : CHAIN_TOPICS,
      after,
      lastEventId,
    }: StreamOptions,
  ) {
    this.#topics = checkArgument(
      'topics',
      defineList(defineEnum(TOPICS), TOPICS.length, 1),
      topics,
    );
    this.#accounts = accounts && checkArgument('accounts', ACCOUNTS, accounts);
    if (!accounts && INDEX_TOPICS.some((topic) => topics.includes(topic))) {
      throw new FormatError(`the topics ${INDEX_TOPICS.join(', ')} need the option accounts`, [
        'topics',
      ]);
    }
    if (lastEventId !== undefined) {
      this.#position = convertField('lastEventId', () => parseEventId(lastEventId));
    } else if (after !== undefined) {
      this.#position = { height: checkArgument('after', U53, after), index: FINAL_INDEX };
    }
  }

  /** Whether the options name the position at which the stream starts. */
  get hasPosition(): boolean {
    return this.#position !== undefined;
  }

  /** Yields the events after the height that `getStartHeight` returns. */
  async *readEventsAfter(
    getStartHeight: () => Promise<number>,
    signal?: AbortSignal,
  ): AsyncGenerator<ChainEvent, void> {
    this.#position = { height: await getStartHeight(), index: FINAL_INDEX };
    yield* this.readEvents(signal);
  }

  /** Yields events from one node after another. It outlasts any outage, and fails once no node can ever continue. */
  async *readEvents(signal?: AbortSignal): AsyncGenerator<ChainEvent, void> {
    const { nodes } = this.endpoints;
    const createRotation = () =>
      this.#accounts ? Rotation.createForIndex(nodes) : new Rotation(nodes);
    let rotation = createRotation();
    for (;;) {
      const node = await rotation.selectNode(signal);
      const startHeight = this.#position?.height;
      try {
        if (rotation.defersNodes) await node.checkIndex(signal);
        yield* this.#readConnection(node, signal);
      } catch (thrown) {
        signal?.throwIfAborted();
        const error = requireNodeFault(thrown);
        if (error.code !== 'not_indexed') this.endpoints.recordFailure(node, error);
        if (PERMANENT_ERROR_CODES.includes(error.code)) rotation.excludeNode(node, error);
        if (!rotation.hasUntriedNodes) rotation.restoreNodes();
        // No node can renew expired keys, so an unreachable one must not keep the stream waiting.
        const isExpired = error.code === 'trust_expired' && this.view.keys.isExpired(Date.now());
        if (!rotation.hasNodes || isExpired) throw createExhaustedError(node, error);
      }
      if (startHeight !== undefined && this.#position?.height !== startHeight) {
        rotation = createRotation();
      }
    }
  }

  async *#readConnection(node: Endpoint, parentSignal?: AbortSignal): AsyncGenerator<ChainEvent> {
    const { roundIntervalMs } = this.view.keys.genesis.parameters;
    const beaconTimeoutMs = BEACON_TIMEOUT_ROUND_COUNT * roundIntervalMs + node.timeoutMs;
    const deadline = new Deadline(beaconTimeoutMs, parentSignal);
    const { signal } = deadline;
    try {
      let position = this.#position ?? { height: 0, index: FINAL_INDEX };
      const topics = [...new Set(['beacon', ...this.#topics])].join(',');
      const query = {
        topics,
        account: this.#accounts?.join(','),
        last_event_id: formatEventId(position),
      };
      const response = await node.openResponse({ path: 'events', query }, signal);
      for await (const message of readMessages(response, signal)) {
        const next = parseEventId(message.id ?? '');
        this.#checkOrder(position, next);
        const event = await this.#acceptMessage(node, next, message.data, signal);
        // An abort ends only the download, and a message may have been buffered before it.
        parentSignal?.throwIfAborted();
        this.#position = position = next;
        // Only a verified event extends the deadline, and the consumer's time does not count.
        const remainingMs = deadline.suspend();
        if (this.#topics.includes(event.type)) yield event;
        signal.throwIfAborted();
        const creditMs = event.type === 'beacon' ? this.#getBeaconCreditMs(event.height) : 0;
        deadline.restart(Math.min(remainingMs + creditMs, beaconTimeoutMs));
      }
      throw new NodeError('transport', 'the node closed the event stream');
    } catch (error) {
      if (!signal.aborted) throw error;
      throw new NodeError('transport', `the node's beacons are ${beaconTimeoutMs} ms late`);
    } finally {
      deadline.release();
    }
  }

  /**
   * Returns the time by which the beacon of `height` extends the deadline. Delays therefore add up,
   * so a node must keep the chain's pace, and twice that for heights that are known to be final.
   */
  #getBeaconCreditMs(height: number): number {
    const { roundIntervalMs } = this.view.keys.genesis.parameters;
    return height < this.view.highestHeight ? roundIntervalMs / 2 : roundIntervalMs;
  }

  /** Fails unless `next` can directly follow `last` among the requested topics. */
  #checkOrder(last: Position, next: Position): void {
    const isBlockDue = last.index === BEACON_INDEX && this.#topics.includes('block');
    const nextIndex = isBlockDue ? BLOCK_INDEX : Math.max(last.index, BLOCK_INDEX) + 1;
    const allowsGap = this.#accounts !== undefined && !isBlockDue;
    const isInOrder =
      next.height === last.height
        ? next.index === nextIndex || (allowsGap && next.index > nextIndex)
        : next.height === last.height + 1 && next.index === BEACON_INDEX && !isBlockDue;
    if (!isInOrder) {
      const message = `event ${formatEventId(next)} does not follow ${formatEventId(last)}`;
      throw new VerificationError('event_out_of_order', message);
    }
  }

  async #acceptMessage(
    node: Endpoint,
    position: Position,
    data: string,
    signal: AbortSignal,
  ): Promise<ChainEvent> {
    const [id, height] = [formatEventId(position), position.height];
    const parseData = <T extends { height: number }>(
      parser: Parser<T>,
      expectedHeight = height,
    ) => {
      const value = parseJson(parser, data);
      checkHeight(expectedHeight, value.height);
      return value;
    };
    if (position.index >= FIRST_PLAY_INDEX) {
      return { type: 'play', id, height, unverifiedPlay: parseData(PLAY_ENTRY, height - 1) };
    }
    if (position.index >= FIRST_HOLDING_INDEX) {
      return { type: 'holding', id, height, unverifiedRow: parseData(STATEMENT_ROW) };
    }
    if (position.index >= FIRST_BALANCE_INDEX) {
      return { type: 'balance', id, height, unverifiedRow: parseData(STATEMENT_ROW) };
    }
    if (position.index >= FIRST_TRANSACTION_INDEX) {
      return {
        type: 'transaction',
        id,
        height,
        unverifiedTransaction: parseData(BLOCK_ENTRY),
      };
    }
    switch (position.index) {
      case BEACON_INDEX: {
        const beacon = await acceptBeacon({ view: this.view, node, signal }, parseData(BEACON));
        return { type: 'beacon', id, height, beacon };
      }
      case BLOCK_INDEX:
        return { type: 'block', id, height, unverifiedBlock: parseData(BLOCK) };
      default:
        return { type: 'draw', id, height, unverifiedChange: parseData(DRAW_CHANGE) };
    }
  }
}

function parseEventId(id: string): Position {
  const match = /^(\d{1,15})-(\d{1,10})$/.exec(id);
  if (!match) throw new FormatError('expected an event ID of the form HEIGHT-N');
  return { height: Number(match[1]), index: Number(match[2]) };
}

function formatEventId({ height, index }: Position): string {
  return `${height}-${index}`;
}

/** Yields the server-sent events in the body of `response`. */
async function* readMessages(
  response: Response,
  signal: AbortSignal,
): AsyncGenerator<EventSourceMessage> {
  const messages: EventSourceMessage[] = [];
  const parser = createParser({ onEvent: (message) => messages.push(message) });
  const decoder = new TextDecoder();
  let pendingByteCount = 0;
  for await (const chunk of readChunks(response, signal)) {
    parser.feed(decoder.decode(chunk, { stream: true }));
    pendingByteCount = messages.length > 0 ? 0 : pendingByteCount + chunk.length;
    if (pendingByteCount > MAX_EVENT_BYTES) {
      throw new NodeError('invalid_response', `an event exceeds ${MAX_EVENT_BYTES} bytes`);
    }
    yield* messages.splice(0);
  }
}
