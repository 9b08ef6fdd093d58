/** Verified reads of a chain that a relaunch has replaced. */

import { checkChainBinding } from './calls/chain-binding.js';
import { downloadTickets, getDrawBeacon } from './calls/draws.js';
import { getPlayId, type PlayPurchase } from './calls/market.js';
import { Reader } from './calls/reader.js';
import { ChainView } from './chain-view.js';
import { ClientError, FormatError, requireField } from './errors.js';
import { type EndpointOptions, Endpoints } from './network/endpoints.js';
import type { Attempt } from './reads/attempt.js';
import { fetchGenesis } from './reads/genesis.js';
import { fetchHeader, fetchProofWithRoot } from './reads/history.js';
import { checkArgument, HASH, type Hex, U53 } from './schema/codec.js';
import type { Draw } from './schema/draw.js';
import type { Genesis, PreviousChainEnd } from './schema/genesis.js';
import { FINISHED_DRAW_PROOF } from './schema/history.js';
import type { PlayId } from './schema/market.js';
import { PLAY_RESPONSE } from './schema/market-proofs.js';
import { RECEIPTS_RESPONSE } from './schema/responses.js';
import type { TransactionBody } from './schema/transaction.js';
import { checkOptions, copyOptions } from './schema/unknown-keys.js';
import type { CallOptions } from './timing.js';
import { computeTransactionId } from './transaction/encoding.js';
import { checkStateRoot, computeStateRoot } from './trust/state-checks.js';
import { TrustRoot } from './trust/trust-root.js';
import {
  type DrawOptions,
  getBeaconHeight,
  type VerifiedDraw,
  verifyWinners,
} from './verify/draw.js';
import { type VerifiedPlay, verifySettledPlay } from './verify/play.js';
import {
  type VerifiedReceipt,
  verifyExclusion,
  verifyExpiry,
  verifyFinishedDraw,
  verifyReceipt,
} from './verify/proofs.js';

/** Settings of a {@link PreviousChain}, whose `endpoints` are archives of the replaced chain. */
export interface PreviousChainOptions extends EndpointOptions, CallOptions {
  /**
   * The replaced chain. It is required after a second relaunch, because every chain but a
   * transaction's own proves its absence.
   */
  chainId?: Hex;
}

const OPTION_KEYS = {
  chainId: true,
  endpoints: true,
  requestTimeoutMs: true,
  readTimeoutMs: true,
  hedgeDelayMs: true,
  onEndpointError: true,
} as const;

/**
 * Access to a replaced chain. The new genesis commits to its final roots, so these proofs never expire,
 * and include a last block that has no state certificate.
 */
export class PreviousChain {
  readonly #reader: Reader;
  readonly #end: PreviousChainEnd;
  /** Number of chains that the successor lists. */
  readonly #chainCount: number;

  private constructor(reader: Reader, end: PreviousChainEnd, chainCount: number) {
    this.#chainCount = chainCount;
    this.#reader = reader;
    this.#end = end;
  }

  /** Connects to a chain that the verified `successor` lists, such as `client.genesis`. */
  static async connect(successor: Genesis, options: PreviousChainOptions): Promise<PreviousChain> {
    options = copyOptions(options, OPTION_KEYS);
    const chainId =
      options.chainId === undefined ? undefined : checkArgument('chainId', HASH, options.chainId);
    const ends = successor.previousChains ?? [];
    if (!chainId && ends.length > 1)
      throw new FormatError(
        `the genesis lists ${ends.length} previous chains, so chainId is required`,
      );
    const end = ends.find((end) => !chainId || end.chainId === chainId);
    if (!end)
      throw new ClientError('not_found', 'the genesis does not list the requested previous chain');
    const endpoints = new Endpoints(options);
    const { genesis } = await endpoints.readWithFailover(
      (node, signal) => fetchGenesis(end.chainId, node, signal),
      { signal: options.signal },
    );
    const keys = new TrustRoot(end.chainId, genesis, { checkpointStore: null });
    const view = new ChainView(keys, { allowStale: true }, Promise.resolve(undefined));
    return new PreviousChain(new Reader(view, endpoints, end.history), end, ends.length);
  }

  /** The ID of the replaced chain. */
  get chainId(): Hex {
    return this.#end.chainId;
  }

  /**
   * Returns the outcome of the transaction `id`, or `null` if it is proven that the chain never included
   * it. `body` can be just its expiry, which must be exact, because any other height also excludes the
   * ID. After a second relaunch, only a whole body shows that an absent ID belongs to this chain.
   */
  async getReceipt(
    id: Hex,
    body: TransactionBody | number,
    options: CallOptions = {},
  ): Promise<VerifiedReceipt | null> {
    checkOptions(options, {});
    id = checkArgument('id', HASH, id);
    const isBound = typeof body === 'object';
    if (isBound && computeTransactionId(this.chainId, body) !== id)
      throw new FormatError(`expected the body of transaction ${id} on chain ${this.chainId}`, [
        'body',
      ]);
    const receipt = await this.#findReceipt(id, isBound ? body.expiry : body, options);
    if (receipt || isBound || this.#chainCount === 1) return receipt;
    const reason = `chain ${this.chainId} lacks transaction ${id}, but another of the ${this.#chainCount} previous chains may have it; expected its body instead of its expiry`;
    throw new FormatError(reason, ['body']);
  }

  async #findReceipt(
    id: Hex,
    expiry: number,
    options: CallOptions,
  ): Promise<VerifiedReceipt | null> {
    if (checkArgument('expiry', U53, expiry) === 0) return null;
    const { history, unexpiredIds } = this.#end;
    return this.#reader.readWithFailover(async ({ node, signal }) => {
      const request = { path: `receipts/${id}`, query: { expiry, root_height: history.leafCount } };
      const [result] = (await node.fetchJson(RECEIPTS_RESPONSE, request, signal)).results;
      if (result?.receiptProof) return verifyReceipt(history, id, result.receiptProof);
      // An included ID leaves the unexpired IDs at its expiry.
      if (expiry > history.leafCount)
        verifyExclusion(unexpiredIds, id, requireField(result?.absenceProof, 'absence proof'));
      else verifyExpiry(history, id, expiry, requireField(result?.expiryProof, 'expiry proof'));
      return null;
    }, options);
  }

  /** Returns the results of a `purchase` of plays that was settled before the relaunch. */
  async getPlay(purchase: PlayPurchase, options: CallOptions = {}): Promise<VerifiedPlay> {
    checkOptions(options, {});
    const id = getPlayId(purchase);
    const isUnbound = purchase.chainId === undefined && !(purchase.id && purchase.transaction);
    if (isUnbound && this.#chainCount > 1)
      throw new FormatError(
        `the genesis lists ${this.#chainCount} previous chains, so chainId is required`,
      );
    checkChainBinding(this.#reader.view.keys, purchase);
    if (id.height === this.#end.history.leafCount) {
      const message = `chain ${this.chainId} ended at height ${id.height}, so its successor settled this purchase as play ${id.playIndex} of height 0`;
      throw new ClientError('not_found', message);
    }
    return this.#reader.readWithFailover((attempt) => this.#fetchPlay(attempt, id), options);
  }

  async #fetchPlay(attempt: Attempt, id: PlayId): Promise<VerifiedPlay> {
    const { view, node, signal } = attempt;
    const request = { path: `plays/${id.height}/${id.playIndex}`, query: { settled: true } };
    const { state, proof } = await node.fetchJson(PLAY_RESPONSE, request, signal);
    const { play, ancestor } = requireField(proof.settled, 'settled play');
    const headerHeight = id.height + 2;
    // No header commits to the last state, so only its certificate proves that one.
    if (headerHeight > this.#end.history.leafCount) {
      await view.acceptState(node, state, signal);
      return verifySettledPlay(state.summary, id, { play, ancestor });
    }
    const { summary } = ancestor ?? state;
    const stateRoot = (await fetchHeader(attempt, headerHeight)).parentStateRoot;
    checkStateRoot({ height: id.height + 1, stateRoot }, computeStateRoot(summary));
    return verifySettledPlay(summary, id, { play, ancestor: null });
  }

  /** Returns the record of a draw that was settled, cancelled or refunded before the relaunch. */
  async getDraw(drawId: number, options: CallOptions = {}): Promise<Draw> {
    checkOptions(options, {});
    const path = `history/draws/${checkArgument('drawId', U53, drawId)}`;
    return this.#reader.readWithFailover(async (attempt) => {
      const { root, proof } = await fetchProofWithRoot(attempt, FINISHED_DRAW_PROOF, path);
      return verifyFinishedDraw(root, drawId, proof);
    }, options);
  }

  /** Recomputes the winners of a draw that was settled before the relaunch. */
  async verifyDraw(drawId: number, options: DrawOptions = {}): Promise<VerifiedDraw> {
    checkOptions(options, { onProgress: true });
    const { signal } = options;
    const draw = await this.getDraw(drawId, { signal });
    const beacon = await getDrawBeacon(this.#reader, draw, getBeaconHeight(drawId, draw), {
      signal,
    });
    const tickets = await downloadTickets(this.#reader, drawId, draw, options);
    return verifyWinners({
      drawId,
      height: this.#end.history.leafCount,
      state: null,
      draw,
      beacon,
      tickets,
    });
  }
}
