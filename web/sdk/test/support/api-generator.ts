/**
 * Generates the types and parsers of the unverified responses from a node's OpenAPI document.
 *
 * The codecs of hashed values also define their bytes, which the document does not describe.
 */

/** The part of JSON Schema that the document uses. */
export interface Schema {
  $ref?: string;
  type?: string | string[];
  description?: string;
  format?: string;
  pattern?: string;
  enum?: string[];
  items?: Schema;
  required?: string[];
  properties?: Record<string, Schema>;
  allOf?: Schema[];
  anyOf?: Schema[];
  oneOf?: Schema[];
}

/** The source text of a type, and of its codec. */
interface Definition {
  type: string;
  codec: string;
}

interface Field {
  name: string;
  schema: Schema;
  isRequired: boolean;
}

/** The schemas to generate, with their names in the SDK. Those that they use follow. */
const TYPE_NAMES: Record<string, string> = {
  StatusResponse: 'NodeStatus',
  DiagnosisResponse: 'Diagnosis',
  BlockResponse: 'Block',
  ValidatorView: 'Validator',
  GroupView: 'Group',
  DkgView: 'Dkg',
  DrawEvent: 'DrawChange',
  WinnersResponse: 'WinnersResponse',
  PrizeEntry: 'PrizeEntry',
  StatementRow: 'StatementRow',
  TicketEntry: 'TicketEntry',
  TradeEntry: 'TradeEntry',
};
/** The schemas and the fields whose codecs the SDK has already. */
const EXISTING_DEFINITIONS: Record<string, Definition> = {
  Amount: { type: 'bigint', codec: 'codec.U64' },
  SignedAmount: { type: 'bigint', codec: 'codec.SIGNED_AMOUNT' },
  Header: { type: 'Header', codec: 'HEADER' },
  StateStatement: { type: 'StateStatement', codec: 'STATE_STATEMENT' },
  Prize: { type: 'Prize', codec: 'PRIZE' },
  winners: { type: 'Winner[]', codec: 'WINNERS' },
  memo: { type: 'string', codec: 'MEMO' },
};
const MAX_LIST_LENGTHS: Record<string, string> = {
  members: '2 ** 16',
  won_items: 'MAX_PRIZE_COUNT',
  // The tiers of a draw can pay in a further asset.
  won_assets: 'MAX_PRIZE_COUNT + 1',
};
const DEFAULT_MAX_LIST_LENGTH = '256';
const PREAMBLE = `/**
 * The responses that carry no proof. An enum value that a later release adds is \`other\`.
 *
 * Generated from the OpenAPI document. Do not edit; run \`npx vitest run api-types --update\`.
 */

import { HEADER, type Header, STATE_STATEMENT, type StateStatement } from './chain.js';
import * as codec from './codec.js';
import { MAX_PRIZE_COUNT, PRIZE, type Prize, type Winner, WINNERS } from './draw.js';
import { MEMO } from './transaction.js';`;

/** Returns the unformatted source of `src/schema/api.ts`. */
export function generateApiModule(schemas: Record<string, Schema>): string {
  const declarations = new Map<string, string>();

  function getSchema(name: string): Schema {
    const schema = schemas[name];
    if (!schema) throw new Error(`the document has no schema ${name}`);
    return schema;
  }

  function defineReference(name: string): Definition {
    const [schema, existing] = [getSchema(name), EXISTING_DEFINITIONS[name]];
    if (existing) return existing;
    if (!schema.enum && !schema.properties && !schema.allOf) return defineValue(name, schema);
    const type = TYPE_NAMES[name] ?? name;
    const definition = { type, codec: type.replace(/\B[A-Z]/g, '_$&').toUpperCase() };
    const source = schema.enum
      ? declareEnum(definition, schema.enum)
      : declareRecord(definition, listFields(schema));
    declarations.set(name, formatComment(schema) + source);
    return definition;
  }

  /** `anyOf` is a flattened record that may be absent. */
  function listFields(schema: Schema): Field[] {
    if (schema.$ref) return listFields(getSchema(getSchemaName(schema.$ref)));
    if (schema.allOf) return schema.allOf.flatMap(listFields);
    if (schema.anyOf)
      return schema.anyOf.flatMap(listFields).map((field) => ({ ...field, isRequired: false }));
    const { properties = {}, required = [] } = schema;
    return Object.entries(properties).map(([name, schema]) => ({
      name,
      schema,
      isRequired: required.includes(name),
    }));
  }

  function declareRecord({ type, codec }: Definition, fields: Field[]): string {
    const lines = fields.map((field) => {
      const [key, definition] = [convertToCamelCase(field.name), defineField(field)];
      return {
        type: `${formatComment(field.schema)}${key}: ${definition.type};`,
        codec: `${key}: ${definition.codec},`,
      };
    });
    return `export interface ${type} {\n${lines.map((line) => line.type).join('\n')}\n}\n
      export const ${codec} = codec.defineRecord<${type}>({\n${lines.map((line) => line.codec).join('\n')}\n});`;
  }

  function defineField({ name, schema, isRequired }: Field): Definition {
    const [value = schema, alternative] = schema.oneOf ?? [];
    const isNullable = !isRequired || [schema.type, alternative?.type].flat().includes('null');
    const { type, codec } = EXISTING_DEFINITIONS[name] ?? defineValue(name, value);
    return isNullable
      ? { type: `${type} | null`, codec: `codec.defineOptional(${codec})` }
      : { type, codec };
  }

  function defineValue(name: string, schema: Schema): Definition {
    if (schema.$ref) return defineReference(getSchemaName(schema.$ref));
    if (schema.items) {
      const { type, codec } = defineValue(name, schema.items);
      const maxLength = MAX_LIST_LENGTHS[name] ?? DEFAULT_MAX_LIST_LENGTH;
      return { type: `${type}[]`, codec: `codec.defineList(${codec}, ${maxLength})` };
    }
    const digitCount = /^\^\[0-9a-f]\{(\d+)}\$$/.exec(schema.pattern ?? '')?.[1];
    if (digitCount)
      return { type: 'codec.Hex', codec: `codec.defineByteArray(${Number(digitCount) / 2})` };
    const [type] = [schema.type].flat();
    if (type === 'integer')
      return { type: 'number', codec: `codec.${selectIntegerCodec(schema.format)}` };
    if (type === 'boolean') return { type, codec: 'codec.BOOLEAN' };
    if (type === 'string' && !schema.pattern) return { type, codec: 'codec.TEXT' };
    throw new Error(`${name} has the unsupported schema ${JSON.stringify(schema)}`);
  }

  Object.keys(TYPE_NAMES).forEach(defineReference);
  return [PREAMBLE, ...declarations.values()].join('\n\n');
}

function declareEnum({ type, codec }: Definition, values: string[]): string {
  const names = values.filter((value) => value !== 'other').map((value) => `'${value}'`);
  return `export type ${type} = ${names.join(' | ')} | 'other';\n
    export const ${codec} = codec.defineOpenEnum([${names.join(', ')}], 'other');`;
}

function selectIntegerCodec(format = 'uint64'): string {
  if (format.startsWith('int')) return 'I53';
  return format === 'uint64' ? 'U53' : 'U32';
}

function getSchemaName(reference: string): string {
  return reference.replace('#/components/schemas/', '');
}

function convertToCamelCase(name: string): string {
  return name.replace(/_([a-z])/g, (_, character: string) => character.toUpperCase());
}

function formatComment(schema: Schema): string {
  const description = schema.description ?? schema.oneOf?.[0]?.description;
  return description ? `/** ${description.replace(/\s+/g, ' ')} */\n` : '';
}
