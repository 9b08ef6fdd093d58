/** The genesis header, in the format of each protocol version. */

import {
  BOND_TOTALS,
  GROUP_KEYS,
  type GroupKey,
  LEDGER_TABLE_FIELDS,
  type LedgerTables,
  MERKLE_ROOT,
  type MerkleRoot,
  STATE_SUMMARY,
} from './chain.js';
import {
  checkObject,
  defineList,
  definePair,
  TEXT,
  type Codec,
  defineInteger,
  defineRecord,
  HASH,
  type Hex,
  U32,
  U53,
  U64,
} from './codec.js';
import { LATEST_PROTOCOL_VERSION } from './protocol-version.js';

/** The newest format of a header, which only a relaunched chain has. */
const RELAUNCH_GENESIS_VERSION = 3;
const MAX_PREVIOUS_CHAIN_COUNT = 1000;
/** Names the newest protocol version that the SDK knows, so that a node can tell it to update. */
export const GENESIS_QUERY = { client_version: LATEST_PROTOCOL_VERSION };

/** Protocol constants of one chain. Lengths, lifetimes and delays without a unit are in heights. */
export interface ChainParameters {
  roundIntervalMs: number;
  networkDelayMs: number;
  maxBlockBytes: number;
  transactionFee: bigint;
  groupSize: number;
  groupCount: number;
  epochLength: number;
  groupLifetime: number;
  activationDelay: number;
  dkgPhaseLength: number;
  maxKeySetupBytes: number;
  bond: bigint;
  evidencePeriod: number;
  ejectionTimeout: number;
  ejectionPenalty: bigint;
  /** This and the later fields are absent from a genesis of version 1. */
  stateBytePrice?: bigint;
  maxStateBytes?: bigint;
  recentDrawBytes?: number;
  upgradeNoticePeriod?: number;
  /** Further parameters by their JSON names, such as `jump_hold_length`, if any is stated. */
  extension?: Record<string, number>;
}

/** The end of a chain that a relaunch has replaced. */
export interface PreviousChainEnd {
  chainId: Hex;
  /** The history root after the last final block. */
  history: MerkleRoot;
  /** Root over the ascending IDs of the included transactions that had not expired. */
  unexpiredIds: MerkleRoot;
}

/** The preimage of a chain ID. */
export interface Genesis {
  /** The format of the header. It is 1 only if the chain started with protocol version 1. */
  version: number;
  parameters: ChainParameters;
  timestampMs: number;
  genesisDealerCount: number;
  groupKeys: GroupKey[];
  /** The state summary, which has further fields that depend on `version`. */
  state: { ledger: LedgerTables; membershipHash: Hex };
  /** The chains that relaunches have replaced, oldest first. Only a header of version 3 has it. */
  previousChains?: PreviousChainEnd[];
}

const VERSION_1_PARAMETER_FIELDS = {
  roundIntervalMs: U53,
  networkDelayMs: U53,
  maxBlockBytes: U32,
  transactionFee: U64,
  groupSize: U32,
  groupCount: U32,
  epochLength: U53,
  groupLifetime: U53,
  activationDelay: U53,
  dkgPhaseLength: U53,
  maxKeySetupBytes: U32,
  bond: U64,
  evidencePeriod: U53,
  ejectionTimeout: U53,
  ejectionPenalty: U64,
};

const VERSION_1_SUMMARY = defineRecord({
  ledger: defineRecord({
    ...LEDGER_TABLE_FIELDS,
    history: MERKLE_ROOT,
    replaySetHash: HASH,
    bonds: BOND_TOTALS,
  }),
  groupKeysHash: HASH,
  membershipHash: HASH,
});

function listGenesisFields(parameters: Codec<ChainParameters>, state: Codec<Genesis['state']>) {
  return {
    version: U32,
    parameters,
    timestampMs: U53,
    genesisDealerCount: U32,
    groupKeys: GROUP_KEYS,
    state,
  };
}

const VERSION_1_GENESIS = defineRecord(
  listGenesisFields(defineRecord(VERSION_1_PARAMETER_FIELDS), VERSION_1_SUMMARY),
);
const BASE_PARAMETERS = defineRecord<Omit<ChainParameters, 'extension'>>({
  ...VERSION_1_PARAMETER_FIELDS,
  stateBytePrice: U64,
  maxStateBytes: U64,
  recentDrawBytes: U32,
  upgradeNoticePeriod: U53,
});
const MAX_EXTENSION_PARAMETER_COUNT = 256;
/** In the binary form, it replaces `upgradeNoticePeriod` if an extension follows. */
const EXTENSION_MARKER = 0;
const EXTENSION_ENTRIES = defineList(definePair(TEXT, U53), MAX_EXTENSION_PARAMETER_COUNT);

const PARAMETERS: Codec<ChainParameters> = {
  parse(json) {
    const base = BASE_PARAMETERS.parse(json);
    const { extension } = checkObject(json);
    if (extension === undefined) return base;
    const entries = EXTENSION_ENTRIES.parse(Object.entries(checkObject(extension)));
    return { ...base, extension: Object.fromEntries(entries) };
  },
  write(parameters, output) {
    const { upgradeNoticePeriod = EXTENSION_MARKER, extension = {} } = parameters;
    const entries = Object.entries(extension).sort(([left], [right]) => (left < right ? -1 : 1));
    if (entries.length === 0 && upgradeNoticePeriod !== EXTENSION_MARKER) {
      BASE_PARAMETERS.write(parameters, output);
      return;
    }
    BASE_PARAMETERS.write({ ...parameters, upgradeNoticePeriod: EXTENSION_MARKER }, output);
    U53.write(upgradeNoticePeriod, output);
    EXTENSION_ENTRIES.write(entries, output);
  },
  read(input) {
    const base = BASE_PARAMETERS.read(input);
    if (base.upgradeNoticePeriod !== EXTENSION_MARKER) return base;
    const upgradeNoticePeriod = U53.read(input);
    const extension = Object.fromEntries(EXTENSION_ENTRIES.read(input));
    return { ...base, upgradeNoticePeriod, extension };
  },
};
const VERSION_2_FIELDS = listGenesisFields(PARAMETERS, STATE_SUMMARY);
const VERSION_2_GENESIS = defineRecord(VERSION_2_FIELDS);
const PREVIOUS_CHAIN_END = defineRecord<PreviousChainEnd>({
  chainId: HASH,
  history: MERKLE_ROOT,
  unexpiredIds: MERKLE_ROOT,
});
const VERSION_3_GENESIS = defineRecord({
  ...VERSION_2_FIELDS,
  previousChains: defineList(PREVIOUS_CHAIN_END, MAX_PREVIOUS_CHAIN_COUNT, 1),
});
const VERSION_FIELD = defineRecord({ version: defineInteger(1, RELAUNCH_GENESIS_VERSION) });

function selectCodec(genesis: unknown): Codec<Genesis> {
  const { version } = VERSION_FIELD.parse(genesis);
  if (version === RELAUNCH_GENESIS_VERSION) return VERSION_3_GENESIS;
  return version === 1 ? VERSION_1_GENESIS : VERSION_2_GENESIS;
}

export const GENESIS: Codec<Genesis> = {
  parse: (json) => selectCodec(json).parse(json),
  write: (value, output) => selectCodec(value).write(value, output),
  read: (input) => selectCodec({ version: input.peekByte() }).read(input),
};
