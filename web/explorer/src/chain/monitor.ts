import {
  type Block,
  type CertifiedState,
  Client,
  type ClientOptions,
  type DervantaError,
  getConfirmedTimeMs,
  type VerifiedBeacon,
} from '@dervanta/sdk';
import { computed, type Signal, signal } from '@preact/signals';

import { type Config, fetchConfiguredChainId } from '../config.js';
import { waitForDelay } from '../timing.js';
import { classifyFailure, isFalseAnswer } from './failure.js';
import {
  explainDelay,
  explainStall,
  fetchDiagnoses,
  type Health,
  isMajorityRunning,
} from './health.js';
import { loadVerifiedHeight, storeVerifiedHeight } from './verified-height.js';

/** Number of heights in the live feed. */
const FEED_LENGTH = 6;
const CHECK_INTERVAL_MS = 1000;
const RESTORE_CHECK_INTERVAL_MS = 5000;
const CONFIG_CHECK_INTERVAL_MS = 5000;
/** The chain counts as stalled after this many round intervals without a block. */
const STALL_ROUND_COUNT = 3;
const STALL_MARGIN_MS = 2000;
/** Allowance for the difference between the local clock and the proposers' clocks. */
const CLOCK_SKEW_MS = 10_000;
/** A read at a silent node must not delay the next height's, so this many may overlap. */
const MAX_REFRESH_COUNT = 3;

/** A final block with its beacon. */
export interface FeedEntry {
  beacon: VerifiedBeacon;
  unverifiedBlock: Block;
}

/** An answer that failed verification. */
export interface FalseAnswer {
  endpoint: string;
  error: DervantaError;
}

/** Follows the chain while the page is visible, and publishes what it verifies as signals. */
export class ChainMonitor {
  /** The highest verified state. */
  readonly state = signal<CertifiedState | undefined>(undefined);
  /** The newest heights, descending. */
  readonly feed = signal<FeedEntry[]>([]);
  readonly height = computed(() => this.state.value?.certificate.statement.height);
  readonly healthType = computed(() => this.health.value.type);
  /** Changes whenever an account, an item, a draw or a record of the market does. */
  readonly revision = computed(() => {
    const { ledger, extension } = this.state.value?.summary ?? {};
    const furtherRoots = extension?.roots.map(({ root }) => root) ?? [];
    return (
      ledger &&
      [ledger.accounts, ledger.items, ledger.draws, ...furtherRoots].map(({ hash }) => hash).join()
    );
  });
  /**
   * The time by which ticket sales end, updated every second. The device's clock counts only while no
   * blocks arrive, so that one which is ahead ends no sale of a running chain.
   */
  readonly saleTimeMs = signal<number | undefined>(undefined);
  /** Time by which the newest block is ahead of the device's clock, if that exceeds the allowance. */
  readonly clockLagMs = signal<number | undefined>(undefined);
  /** The error by which the root of trust or the device's clock prevents every verification. */
  readonly trustFailure = signal<unknown>(undefined);
  /** Whether `/config.json` named another chain when it was last read, as after a relaunch. */
  readonly isChainReplaced = signal(false);
  /** Values of `performance.now()`: when `state` last changed, and when that last showed progress. */
  #arrivalTimeMs = 0;
  #progressTimeMs = -Infinity;
  #refreshCount = 0;
  /** Whether `state` was old by the device's clock when it arrived. */
  #isStateOld = false;
  /** Whether the last diagnosis found the nodes behind. */
  #wasLagging = false;
  /** The value of `lastFalseAnswer` when `state` arrived. */
  #precedingFalseAnswer: FalseAnswer | undefined;

  private constructor(
    readonly client: Client,
    private readonly endpoints: string[],
    readonly health: Signal<Health>,
    readonly lastFalseAnswer: Signal<FalseAnswer | undefined>,
    /** Whether an unconfirmed jump of the chain's time explains `clockLagMs`, so either may be wrong. */
    readonly isTimeUncertain: Signal<boolean>,
  ) {}

  /** Connects to the configured chain, and starts to follow it. */
  static async connect({
    chainId,
    endpoints,
    checkpoint,
    checkpointUrl,
  }: Config): Promise<ChainMonitor> {
    const health = signal<Health>({ type: 'running' });
    const lastFalseAnswer = signal<FalseAnswer | undefined>(undefined);
    const isTimeUncertain = signal(false);
    const options = { chainId, endpoints, checkpoint, checkpointUrl };
    const minHeight = loadVerifiedHeight(chainId);
    const client = await Client.connect({
      ...options,
      minHeight,
      // An old state is acceptable only while a notice says that it is old, or that its time is in doubt.
      allowStale: () => health.peek().type !== 'running' || isTimeUncertain.peek(),
      onEndpointError: (endpoint, error) => {
        if (isFalseAnswer(error)) lastFalseAnswer.value = { endpoint, error };
      },
    });
    const monitor = new ChainMonitor(client, endpoints, health, lastFalseAnswer, isTimeUncertain);
    monitor.#followWhileVisible();
    setInterval(() => monitor.#updateSaleTime(), CHECK_INTERVAL_MS);
    if (minHeight > 0) void monitor.#reloadAfterRestore(options, minHeight);
    addEventListener('pagehide', () => storeVerifiedHeight(client));
    return monitor;
  }

  /**
   * Reloads the page if a lower block is more recent than that of `minHeight`, which no node may then
   * serve: a test chain keeps its ID when it resumes from an earlier copy.
   */
  async #reloadAfterRestore(options: ClientOptions, minHeight: number): Promise<void> {
    for (;;) {
      await waitForDelay(RESTORE_CHECK_INTERVAL_MS);
      if (this.state.peek()) return;
      if (document.hidden) continue;
      try {
        const client = await Client.connect(options);
        await client.getState();
        storeVerifiedHeight(client);
      } catch {
        // `health` reports nodes that do not answer.
      }
      if (loadVerifiedHeight(options.chainId) < minHeight) break;
    }
    location.reload();
  }

  /** Reads and publishes the current state. A failure appears in `health` instead of throwing. */
  async refreshState(): Promise<void> {
    storeVerifiedHeight(this.client);
    const state = await this.client.getState().catch((error: unknown) => {
      const kind = classifyFailure(error);
      if (kind === 'trust_expired' || kind === 'wrong_clock') this.trustFailure.value = error;
    });
    storeVerifiedHeight(this.client);
    if (state) this.trustFailure.value = undefined;
    const height = this.height.peek();
    if (!state || state.height <= (height ?? -1)) return;
    // The first state of a paused chain is no evidence of progress.
    if (height !== undefined || this.healthType.peek() === 'running') {
      this.#progressTimeMs = performance.now();
    }
    this.#arrivalTimeMs = performance.now();
    this.state.value = state.value;
    this.#updateSaleTime();
    this.#precedingFalseAnswer = this.lastFalseAnswer.peek();
    const ageMs = Date.now() - state.value.certificate.statement.timestampMs;
    this.clockLagMs.value = ageMs < -CLOCK_SKEW_MS ? -ageMs : undefined;
    this.isTimeUncertain.value =
      ageMs < -CLOCK_SKEW_MS && getConfirmedTimeMs(state.value) <= Date.now() + CLOCK_SKEW_MS;
    this.#isStateOld = ageMs > this.#stallTimeMs + CLOCK_SKEW_MS;
    if (this.isAdvancing() && !this.#isStateOld) this.health.value = { type: 'running' };
  }

  /** Returns whether the verified height has risen recently. It does not use the device's clock. */
  isAdvancing(): boolean {
    return performance.now() - this.#progressTimeMs <= this.#stallTimeMs + STALL_MARGIN_MS;
  }

  /** Returns the device's time, or the chain's where the two contradict each other. */
  getTimeMs(): number {
    const chainTimeMs = this.#estimateChainTimeMs();
    if (chainTimeMs === undefined) return Date.now();
    const isClockAhead = this.isAdvancing() && Date.now() - chainTimeMs > this.#stallTimeMs;
    return isClockAhead ? chainTimeMs : Math.max(Date.now(), chainTimeMs);
  }

  #estimateChainTimeMs(): number | undefined {
    const statement = this.state.peek()?.certificate.statement;
    return statement && Math.floor(statement.timestampMs + performance.now() - this.#arrivalTimeMs);
  }

  #updateSaleTime(): void {
    this.saleTimeMs.value = this.isAdvancing()
      ? this.#estimateChainTimeMs()
      : this.state.peek() && this.getTimeMs();
  }

  get #isCurrent(): boolean {
    return this.isAdvancing() && !this.#isStateOld;
  }

  get #stallTimeMs(): number {
    return STALL_ROUND_COUNT * this.client.genesis.parameters.roundIntervalMs;
  }

  #startRefresh(): void {
    if (this.#refreshCount === MAX_REFRESH_COUNT) return;
    this.#refreshCount++;
    void this.refreshState().finally(() => this.#refreshCount--);
  }

  /** A browser opens six connections to a host, so the streams of hidden tabs would block reads. */
  #followWhileVisible(): void {
    let controller: AbortController | undefined;
    const updateTasks = () => {
      controller?.abort();
      if (document.hidden) return;
      controller = new AbortController();
      void this.#followEvents(controller.signal);
      void this.#watchHealth(controller.signal);
      void this.#watchConfig(controller.signal);
    };
    document.addEventListener('visibilitychange', updateTasks);
    updateTasks();
  }

  async #followEvents(signal: AbortSignal): Promise<void> {
    // The nodes may have pruned the earlier heights, so no attempt after a failure requests them.
    let backlogLength = FEED_LENGTH;
    while (!signal.aborted) {
      await this.refreshState();
      const height = this.height.peek();
      if (height !== undefined) {
        backlogLength = await this.#readEvents(Math.max(height - backlogLength, 0), signal).then(
          () => FEED_LENGTH,
          () => 0,
        );
      }
      await waitForDelay(CHECK_INTERVAL_MS);
    }
  }

  async #readEvents(after: number, signal: AbortSignal): Promise<void> {
    let beacon: VerifiedBeacon | undefined;
    for await (const event of this.client.streamEvents({
      topics: ['beacon', 'block'],
      after,
      signal,
    })) {
      if (event.type === 'beacon') {
        beacon = event.beacon;
        // Consecutive pairing checks must not merge into one long task.
        await waitForDelay(0);
      } else if (beacon) {
        const entries = this.feed.peek().filter((entry) => entry.beacon.height !== event.height);
        entries.push({ beacon, unverifiedBlock: event.unverifiedBlock });
        entries.sort((left, right) => right.beacon.height - left.beacon.height);
        this.feed.value = entries.slice(0, FEED_LENGTH);
        const height = this.height.peek() ?? 0;
        if (event.height > height) this.#startRefresh();
        // After a disconnection the stream resumes at its old position, so a new one replaces it.
        if (event.height < height - 2 * FEED_LENGTH) return;
      }
    }
  }

  async #watchHealth(signal: AbortSignal): Promise<void> {
    for (;;) {
      await waitForDelay(CHECK_INTERVAL_MS);
      if (signal.aborted) return;
      if (!this.#isCurrent) await this.#diagnoseStall();
      else this.#wasLagging = false;
    }
  }

  /** The nodes of a new chain look like lagging ones, and only the site is trusted to name its chain. */
  async #watchConfig(signal: AbortSignal): Promise<void> {
    for (;;) {
      await waitForDelay(CONFIG_CHECK_INTERVAL_MS);
      if (signal.aborted) return;
      const chainId = this.#isCurrent ? this.client.chainId : await fetchConfiguredChainId();
      if (chainId !== undefined) this.isChainReplaced.value = chainId !== this.client.chainId;
    }
  }

  async #diagnoseStall(): Promise<void> {
    const diagnoses = await fetchDiagnoses(this.client, this.endpoints);
    // One slow node can hold up the stream while the others advance. Each read picks a random node.
    const isRunning = diagnoses.some(({ state }) => state === 'running');
    const readCount =
      isMajorityRunning(diagnoses) && this.height.peek() !== undefined
        ? MAX_REFRESH_COUNT
        : Number(isRunning);
    for (let index = 0; index < readCount && !this.#isCurrent; index++) await this.refreshState();
    if (this.#isCurrent) return;
    const { highestHeight } = this.client;
    const health = (this.isAdvancing() ? explainDelay : explainStall)(diagnoses, highestHeight);
    // Nodes are behind for a moment whenever a pause ends, so that cause counts the second time.
    const isConfirmed = health?.type !== 'lagging' || this.#wasLagging;
    this.#wasLagging = health?.type === 'lagging';
    if (!health || !isConfirmed) return;
    const hasFalseAnswer = this.lastFalseAnswer.peek() !== this.#precedingFalseAnswer;
    this.health.value = this.#wasLagging && hasFalseAnswer ? { type: 'false_answer' } : health;
  }
}
