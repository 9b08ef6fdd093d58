import { type Checkpoint, type Hex, parseCheckpoint } from '@dervanta/sdk';

const CONFIG_VERSION = 1;
const MAX_ENDPOINT_COUNT = 256;
const RECHECK_TIMEOUT_MS = 4000;

/** The content of `/config.json`. `chainId`, `checkpoint` and `checkpointUrl` are the only trusted inputs. */
export interface Config {
  chainId: Hex;
  endpoints: string[];
  faucetUrl: string | undefined;
  checkpoint: Checkpoint | undefined;
  checkpointUrl: string | undefined;
  /** The collections that the host vouches for. */
  officialCollections: number[] | undefined;
  /** The archives of each chain that a relaunch has replaced, by its ID. */
  previousEndpoints: Map<Hex, string[]>;
}

/** Downloads and validates the site's configuration. */
export async function fetchConfig(signal?: AbortSignal): Promise<Config> {
  const response = await fetch('/config.json', { cache: 'no-cache', signal });
  if (!response.ok) throw new Error(`the request for /config.json has status ${response.status}`);
  const json: unknown = await response.json().catch(() => undefined);
  return parseConfig(json, location.origin);
}

/** Returns the chain ID that the site configures now, or `undefined` if the download fails. */
export async function fetchConfiguredChainId(): Promise<Hex | undefined> {
  const config = await fetchConfig(AbortSignal.timeout(RECHECK_TIMEOUT_MS)).catch(() => undefined);
  return config?.chainId;
}

/** Validates `json`, and resolves its relative URLs against `origin`. */
export function parseConfig(json: unknown, origin: string): Config {
  if (typeof json !== 'object' || json === null) rejectValue('the content', 'a JSON object');
  const {
    version,
    chain_id,
    endpoints,
    faucet_url,
    checkpoint,
    checkpoint_url,
    official_collections,
    previous_endpoints,
  } = json as Record<string, unknown>;
  if (version !== CONFIG_VERSION) rejectValue('version', String(CONFIG_VERSION));
  return {
    chainId: parseChainId('chain_id', chain_id),
    endpoints: parseEndpoints('endpoints', endpoints, origin),
    previousEndpoints: parsePreviousEndpoints(previous_endpoints ?? {}, origin),
    faucetUrl: faucet_url == null ? undefined : parseUrl('faucet_url', faucet_url, origin),
    checkpoint:
      checkpoint == null
        ? undefined
        : parseCheckpoint(typeof checkpoint === 'string' ? checkpoint : JSON.stringify(checkpoint)),
    checkpointUrl:
      checkpoint_url == null ? undefined : parseUrl('checkpoint_url', checkpoint_url, origin),
    officialCollections:
      official_collections == null
        ? undefined
        : parseIndices('official_collections', official_collections),
  };
}

/**
 * Limits requests to the site's own origin and the configured ones. The policy in `index.html`
 * cannot name them, and a browser enforces the intersection of both policies.
 */
export function restrictConnections(config: Config): void {
  const endpoints = [config.endpoints, ...config.previousEndpoints.values()].flat();
  const urls = [...endpoints, config.faucetUrl, config.checkpointUrl].filter(
    (url) => url !== undefined,
  );
  // A policy has no syntax for an IPv6 address, so only the scheme can permit one.
  const sources = urls
    .map((url) => new URL(url))
    .map((url) => (url.hostname.startsWith('[') ? url.protocol : url.origin));
  const policy = document.createElement('meta');
  policy.httpEquiv = 'Content-Security-Policy';
  policy.content = `connect-src 'self' ${[...new Set(sources)].join(' ')}`;
  document.head.append(policy);
}

function parseUrl(key: string, value: unknown, origin: string): string {
  if (typeof value !== 'string' || !/^(https?:\/)?\//.test(value) || !URL.canParse(value, origin)) {
    rejectValue(key, 'an http:// or https:// URL, or an absolute path');
  }
  const url = new URL(value, origin);
  if (url.username || url.password) rejectValue(key, 'a URL without credentials');
  return url.href;
}

function parseEndpoint(key: string, value: unknown, origin: string): string {
  const url = parseUrl(key, value, origin);
  const isValid = !/[?#]/.test(url.replace(/#region=\d+$/, ''));
  return isValid
    ? url
    : rejectValue(key, 'a URL without a query or a fragment other than #region=N');
}

function parseEndpoints(key: string, value: unknown, origin: string): string[] {
  if (!Array.isArray(value) || value.length < 1 || value.length > MAX_ENDPOINT_COUNT)
    rejectValue(key, `a list of 1 to ${MAX_ENDPOINT_COUNT} URLs`);
  return value.map((url, index) => parseEndpoint(`${key}[${index}]`, url, origin));
}

function parseChainId(key: string, value: unknown): Hex {
  const isValid = typeof value === 'string' && /^[0-9a-f]{64}$/i.test(value);
  return isValid ? value.toLowerCase() : rejectValue(key, '64 hex digits');
}

function parsePreviousEndpoints(value: unknown, origin: string): Map<Hex, string[]> {
  if (typeof value !== 'object' || value === null || Array.isArray(value))
    rejectValue('previous_endpoints', 'an object that maps chain IDs to lists of URLs');
  return new Map(
    Object.entries(value).map(([chainId, urls]) => [
      parseChainId('each key of previous_endpoints', chainId),
      parseEndpoints(`previous_endpoints.${chainId}`, urls, origin),
    ]),
  );
}

function parseIndices(key: string, value: unknown): number[] {
  const isValid =
    Array.isArray(value) && value.every((index) => Number.isSafeInteger(index) && index >= 0);
  return isValid ? (value as number[]) : rejectValue(key, 'a list of non-negative integers');
}

function rejectValue(key: string, expected: string): never {
  throw new Error(`in /config.json, ${key} must be ${expected}`);
}
