/** Keys and account ids. */

import { callAddon } from "./calls";
import { formatJson } from "./json";
import { addon, type SecretKey } from "./native";

/** An Ed25519 key outside this process, such as in a KMS. */
export interface Signer {
  /** 32 bytes. */
  readonly publicKey: Uint8Array;
  /** Returns the plain Ed25519 signature of each message, in order. An exception ends the call. */
  signMessages(messages: Uint8Array[]): Uint8Array[] | Promise<Uint8Array[]>;
}

/** A key in this process's memory, outside the JavaScript heap. */
export class SigningKey {
  /** @internal */
  readonly native: SecretKey;

  private constructor(createKey: () => SecretKey) {
    this.native = callAddon(createKey);
  }

  /** `seed` has 32 secret bytes. */
  static fromSeed(seed: Uint8Array): SigningKey {
    return new SigningKey(() => addon.SecretKey.fromSeed(seed));
  }

  /** Reads a file that `generateFile` or `basalt key generate` wrote. */
  static fromFile(path: string): SigningKey {
    return new SigningKey(() => addon.SecretKey.fromFile(path));
  }

  /** Creates a random key and its file, which must not exist. */
  static generateFile(path: string): SigningKey {
    return new SigningKey(() => addon.SecretKey.generateFile(path));
  }

  /** Derives the key of an account of the test network with `seed`. */
  static fromTestSeed(seed: number, accountId: string): SigningKey {
    return new SigningKey(() =>
      addon.SecretKey.fromTestSeed(formatJson(seed, "seed"), `${accountId}`),
    );
  }

  /** Derives the key of all registrar accounts of the test network with `seed`. */
  static fromTestRegistrarSeed(seed: number): SigningKey {
    return new SigningKey(() => addon.SecretKey.fromTestSeed(formatJson(seed, "seed")));
  }

  /** Returns the text of `basalt key show`: the public key with its proof of possession. */
  formatPublicKey(): string {
    return callAddon(() => this.native.formatPublicKey());
  }
}

export type AccountKey = SigningKey | Signer;

/** Adds the check digits to an account number. */
export function formatAccountId(accountNumber: number): string {
  return callAddon(() => addon.formatAccountId(formatJson(accountNumber, "accountNumber")));
}
