import { type Draw, type Genesis, type Hex, PreviousChain } from '@dervanta/sdk';

import { classifyFailure } from './failure.js';

/** The chains that relaunches have replaced, and for which the site configures an archive. */
export class PreviousChains {
  /** Only `genesis` can vouch for a chain, so this omits any other configured ID. */
  readonly chainIds: Hex[];

  constructor(
    private readonly genesis: Genesis,
    private readonly endpointsByChainId: Map<Hex, string[]>,
  ) {
    this.chainIds = (genesis.previousChains ?? [])
      .map(({ chainId }) => chainId)
      .filter((chainId) => endpointsByChainId.has(chainId));
  }

  /** Connects to one of `chainIds`. */
  connectChain(chainId: Hex, signal: AbortSignal): Promise<PreviousChain> {
    const endpoints = this.endpointsByChainId.get(chainId) ?? [];
    return PreviousChain.connect(this.genesis, { chainId, endpoints, signal });
  }

  /**
   * Returns the draw `index` with the chain on which it finished. Otherwise it throws an error that a
   * retry may remove, or else `currentError`, which is the current chain's.
   */
  async findDraw(
    index: number,
    currentError: unknown,
    signal: AbortSignal,
  ): Promise<{ value: Draw; previousChain: PreviousChain }> {
    const errors: unknown[] = [];
    for (const chainId of index < this.genesis.state.ledger.drawCount ? this.chainIds : []) {
      try {
        const previousChain = await this.connectChain(chainId, signal);
        return { value: await previousChain.getDraw(index, { signal }), previousChain };
      } catch (error) {
        errors.push(error);
      }
    }
    throw errors.find((error) => classifyFailure(error) === 'unavailable') ?? currentError;
  }
}
