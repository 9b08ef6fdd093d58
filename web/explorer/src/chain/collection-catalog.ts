import type { Client, CollectionTerms } from '@dervanta/sdk';

/** What is constant about collections: their verified terms, and whether the host vouches for them. */
export class CollectionCatalog {
  readonly #termsByCollection = new Map<number, Promise<CollectionTerms>>();

  constructor(
    private readonly client: Client,
    private readonly officialCollections: number[] | undefined,
  ) {}

  /** Returns `undefined` if the site names no official collections. */
  isOfficial(collection: number): boolean | undefined {
    return this.officialCollections?.includes(collection);
  }

  /** Returns the terms of `collection`. All of its items share one read. */
  getTerms(collection: number): Promise<CollectionTerms> {
    let terms = this.#termsByCollection.get(collection);
    if (!terms) {
      terms = this.client.getCollection(collection).then(({ value }) => value.terms);
      terms.catch(() => this.#termsByCollection.delete(collection));
      this.#termsByCollection.set(collection, terms);
    }
    return terms;
  }
}
