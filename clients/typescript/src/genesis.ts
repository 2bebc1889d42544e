import { callAddon, runCall } from "./calls";
import { checkText, parseJson } from "./json";
import { addon, type Genesis as NativeGenesis } from "./native";
import type { Receipt } from "./types";

/** The definition of a chain: the only input that a client trusts. */
export class Genesis {
  /** @internal */
  readonly native: NativeGenesis;

  /** @internal */
  constructor(createGenesis: () => NativeGenesis) {
    this.native = callAddon(createGenesis);
  }

  /** Reads `genesis.json`, and the `genesis.epochs.json` beside it if that exists. */
  static fromFile(path: string): Genesis {
    return new Genesis(() => addon.Genesis.fromFile(path));
  }

  /** Like `fromFile`, from the content of both files. */
  static fromJson(genesisJson: string, epochsJson?: string): Genesis {
    return new Genesis(() => addon.Genesis.fromJson(genesisJson, epochsJson));
  }

  get currencyCodes(): string[] {
    return callAddon(() => this.native.listCurrencyCodes());
  }

  getDecimals(currency: string): number {
    return callAddon(() => this.native.getDecimals(currency));
  }

  /** Converts major units such as `"12.50"` to minor units, without rounding. */
  parseAmount(text: string, currency: string): bigint {
    return BigInt(callAddon(() => this.native.parseAmount(checkText(text, "text"), currency)));
  }

  /** Verifies the result of `exportReceipt` without a network, or throws `ProofError`. */
  async verifyReceipt(content: string): Promise<Receipt> {
    return parseJson(await runCall(() => this.native.verifyReceipt(content), undefined));
  }
}
