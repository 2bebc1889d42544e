/** The exports of the addon. A parameter that ends in `Json` is the result of `formatJson`. */

export interface Call {
  start(onProgress: () => void): void;
  takeResult(): string | null;
  takeMessages(): { publicKey: Uint8Array; messages: Uint8Array[] } | null;
  sendSignatures(signatures: readonly Uint8Array[]): void;
  cancel(): void;
}

export interface SecretKey {
  formatPublicKey(): string;
}

export interface Genesis {
  listCurrencyCodes(): string[];
  getDecimals(currency: string): number;
  parseAmount(text: string, currency: string): string;
  verifyReceipt(content: string): Call;
}

export interface Client {
  setToken(token: string): void;
  getGenesis(): Genesis;
  exportEpochs(): string;
  close(): void;
  createCall(requestJson: string, keys: (SecretKey | Uint8Array)[]): Call;
  openStatement(accountId: string, boundsJson: string): { readPage(): Call };
  openFeed(optionsJson: string): { readBlock(fromHeightJson: string): Call; close(): void };
}

interface Addon {
  Client: new (genesis: Genesis, endpointsJson: string, settingsJson: string) => Client;
  Genesis: {
    fromFile(path: string): Genesis;
    fromJson(genesisJson: string, epochsJson?: string): Genesis;
  };
  SecretKey: {
    fromSeed(seed: Uint8Array): SecretKey;
    fromFile(path: string): SecretKey;
    generateFile(path: string): SecretKey;
    fromTestSeed(seedJson: string, accountId?: string): SecretKey;
  };
  readNetworkFile(path: string): [genesis: Genesis, endpointsJson: string];
  formatAccountId(numberJson: string): string;
  checkPanicStrategy(): void;
  createPanickingCall(): Call;
}

export const addon: Addon = require("./basalt.node");
addon.checkPanicStrategy();
