/** Converts between the objects of `types.ts` and the addon's JSON. */

import { setImmediate } from "node:timers/promises";
import { InvalidArgumentError } from "./errors";

/** The fields whose values, or all of whose elements, are amounts. */
const AMOUNT_FIELDS = new Set([
  "amount",
  "amounts",
  "balance",
  "balances",
  "held",
  "opening_balances",
  "closing_balances",
  "opening_held",
  "closing_held",
]);
const MAX_AMOUNT = 2n ** 64n - 1n;
/** The required or optional text of an order. The addon's errors about these name no field. */
const TEXT_FIELDS = new Set(["sender", "from", "to", "settler", "currency", "reference"]);
const LONE_SURROGATE = /\p{Surrogate}/u;
/**
 * A payer chooses this deadline freely, and a settlement must repeat it exactly. So one that a
 * `number` may round is a `bigint`, and is a string while `JSON` handles it.
 */
const LARGE_DEADLINE = /("valid_until_ms":)(\d{16,})/g;
const QUOTED_DEADLINE = /("valid_until_ms":)"(\d+)"/g;
/** Starts each later entry or event of a list. No string contains it, because of its quotes. */
const ITEM_SEPARATOR = ',{"cursor":';
/** About 1,000 events, which take a few milliseconds to parse. */
const SLICE_LENGTH = 1 << 18;

const camelCaseNames = new Map<string, string>();

function convertToCamelCase(name: string): string {
  let converted = camelCaseNames.get(name);
  if (converted === undefined) {
    converted = name.replace(/_(.)/g, (_, letter: string) => letter.toUpperCase());
    camelCaseNames.set(name, converted);
  }
  return converted;
}

/** Returns the argument `name`, unless it is no string that UTF-8 can encode. */
export function checkText(value: unknown, name: string): string {
  if (typeof value !== "string") {
    const type = value === null ? "null" : typeof value;
    throw new InvalidArgumentError(`${name} has the type ${type}, expected a string`);
  }
  if (LONE_SURROGATE.test(value)) {
    throw new InvalidArgumentError(`${name} has half of a surrogate pair, expected valid Unicode`);
  }
  return value;
}

/**
 * Returns a plain copy of `value` with all that a property access would find, except the methods of
 * its class. A spread or `Object.entries` would drop getters and inherited fields.
 */
export function copyFields<T extends object>(value: T | undefined): Partial<T> {
  // These limit a payment, so they are also read from a `Proxy`, and refused as methods.
  const limits = ["validUntilMs", "reference"];
  const names = new Set(limits.filter((name) => value?.[name as keyof T] !== undefined));
  for (let owner: object | undefined = value; owner; owner = Object.getPrototypeOf(owner)) {
    for (const [name, field] of Object.entries(Object.getOwnPropertyDescriptors(owner))) {
      const isMethod = typeof field.value === "function" && !field.enumerable;
      if (!isMethod && name !== "__proto__") names.add(name);
    }
  }
  return Object.fromEntries([...names].map((name) => [name, value?.[name as keyof T]])) as T;
}

function encodeValue(value: unknown, name: string): unknown {
  if (Array.isArray(value)) return value.map((element) => encodeValue(element, name));
  if (AMOUNT_FIELDS.has(name)) {
    if (typeof value !== "bigint") {
      throw new InvalidArgumentError(
        `${name} has the type ${typeof value}, expected a bigint of minor units such as 1250n`,
      );
    }
    if (value >= 0n && value <= MAX_AMOUNT) return value.toString();
    throw new InvalidArgumentError(`${name} is ${value}, expected an unsigned 64-bit integer`);
  }
  if (typeof value === "string" || (TEXT_FIELDS.has(name) && value !== undefined)) {
    return checkText(value, name);
  }
  if (name === "validUntilMs" && typeof value === "bigint") return value.toString();
  // JSON would turn NaN into null, which selects a default.
  if (typeof value === "number" && !(Math.abs(value) <= Number.MAX_SAFE_INTEGER)) {
    throw new InvalidArgumentError(`${name} is ${value}, expected a number below 2^53`);
  }
  if (typeof value === "bigint" || typeof value === "function" || value instanceof Date) {
    throw new InvalidArgumentError(`${name} is ${value}, expected a number or a string`);
  }
  if (typeof value !== "object" || value === null) return value;
  return Object.fromEntries(
    Object.entries(copyFields(value)).map(([key, field]) => [
      key.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`),
      encodeValue(field, key),
    ]),
  );
}

function decodeBigInts(value: unknown): unknown {
  if (typeof value === "string") return BigInt(value);
  if (Array.isArray(value)) return value.map(decodeBigInts);
  const amounts = Object.entries(value as Record<string, string>);
  return Object.fromEntries(amounts.map(([currency, amount]) => [currency, BigInt(amount)]));
}

function decodeValue(value: unknown): unknown {
  if (typeof value !== "object" || value === null) return value ?? undefined;
  if (Array.isArray(value)) return value.map(decodeValue);
  const decoded: Record<string, unknown> = {};
  for (const [name, field] of Object.entries(value)) {
    if (field === null) continue;
    const isLargeDeadline = name === "valid_until_ms" && typeof field === "string";
    const decode = isLargeDeadline || AMOUNT_FIELDS.has(name) ? decodeBigInts : decodeValue;
    decoded[convertToCamelCase(name)] = decode(field);
  }
  return decoded;
}

/** Returns the JSON of the argument `name`. */
export function formatJson(value: unknown, name: string): string {
  return JSON.stringify(encodeValue(value, name) ?? null).replace(QUOTED_DEADLINE, "$1$2");
}

/** Parses a result. `null` becomes `undefined`. */
export function parseJson<T>(text: string): T {
  return decodeValue(JSON.parse(text.replace(LARGE_DEADLINE, '$1"$2"'))) as T;
}

/**
 * Parses a result whose only list has entries or events, and returns the result with that list
 * empty, and the items. A block can have megabytes, so the event loop runs between slices.
 */
export async function parseInSlices<T, Item>(text: string): Promise<[T, Item[]]> {
  const [listStart, listEnd] = [text.indexOf("[") + 1, text.lastIndexOf("]")];
  const items: Item[] = [];
  if (listStart === 0) return [parseJson(text), items];
  for (let start = listStart; start < listEnd;) {
    if (start > listStart) await setImmediate();
    const separatorIndex = text.indexOf(ITEM_SEPARATOR, start + SLICE_LENGTH);
    const end = separatorIndex < 0 ? listEnd : separatorIndex;
    for (const item of parseJson<Item[]>(`[${text.slice(start, end)}]`)) items.push(item);
    start = end + 1;
  }
  return [parseJson(text.slice(0, listStart) + text.slice(listEnd)), items];
}
