import { callAddon, checkSignal, runCall } from "./calls";
import { Genesis } from "./genesis";
import { copyFields, formatJson, parseInSlices, parseJson } from "./json";
import { type AccountKey, type Signer, SigningKey } from "./keys";
import { addon, type Client as NativeClient } from "./native";
import type {
  Account,
  BlockEvents,
  Bounds,
  LedgerEvent,
  OpenHold,
  Order,
  PastAccount,
  PaymentStatus,
  Period,
  Receipt,
  StatementEntry,
} from "./types";

/** A node's base URL, and the shards that it stores. Their requests prefer that node. */
export interface Endpoint {
  apiUrl: string;
  shards: readonly number[];
}

export interface ClientOptions {
  /** The access token. The default is the environment variable `BASALT_TOKEN`. */
  token?: string;
  /** A PEM file that replaces the trusted CA certificates. */
  caFile?: string;
  /** A PEM file with a certificate chain and its private key. */
  clientCertificateFile?: string;
  /** The default is 15. */
  readTimeoutSeconds?: number;
  /** The deadline of a payment, and of a feed's next block. The default is 120. */
  transactionTimeoutSeconds?: number;
}

export interface CallOptions {
  /** Ends the call at once with `AbortError`. */
  signal?: AbortSignal;
}

export interface PaymentOptions extends CallOptions {
  /** A UUIDv7 or a ULID, such as that of `generatePaymentId`. Store it before the first call. */
  paymentId: string;
}

export interface OrderOptions extends PaymentOptions {
  /** The key of each other debited account, by account id. */
  cosigners?: Readonly<Record<string, AccountKey>>;
}

export interface EventOptions extends CallOptions {
  /** The default is the height after the head at the first read. */
  fromHeight?: number;
  /** Inclusive. Without it, the feed does not end. */
  toHeight?: number;
  accountId?: string;
  shards?: readonly number[];
  /** Adds blocks without events, which advance an idle consumer's position. */
  includeEmpty?: boolean;
}

/** A client that trusts no single node. Share one among all requests of a process. */
export class Client {
  private readonly native: NativeClient;

  /** Prefers earlier `apiUrls`. It sends no request. */
  constructor(
    genesis: Genesis,
    apiUrls: readonly (string | Endpoint)[],
    options: ClientOptions = {},
  ) {
    this.native = callAddon(() => {
      const endpoints = apiUrls.map((node) =>
        typeof node === "string" ? [node, []] : [node.apiUrl, node.shards],
      );
      const { readTimeoutSeconds = 15, transactionTimeoutSeconds = 120 } = options;
      const settings = { ...copyFields(options), readTimeoutSeconds, transactionTimeoutSeconds };
      return new addon.Client(
        genesis.native,
        formatJson(endpoints, "apiUrls"),
        formatJson(settings, "options"),
      );
    });
  }

  /** Creates a client of the nodes and the genesis that a `network.json` names. */
  static fromNetworkFile(path: string, options?: ClientOptions): Client {
    const [genesis, endpointsJson] = callAddon(() => addon.readNetworkFile(path));
    const nodes = parseJson<[string, number[]][]>(endpointsJson);
    const endpoints = nodes.map(([apiUrl, shards]) => ({ apiUrl, shards }));
    return new Client(new Genesis(() => genesis), endpoints, options);
  }

  /** The genesis, with the currencies that this client has learned. */
  get genesis(): Genesis {
    return new Genesis(() => this.native.getGenesis());
  }

  /** Uses `token` for all further requests, including the retries of running calls. */
  setToken(token: string): void {
    callAddon(() => this.native.setToken(token));
  }

  /** Returns the verified epochs as the content of `genesis.epochs.json`. */
  exportEpochs(): string {
    return callAddon(() => this.native.exportEpochs());
  }

  /** Closes the connections once their calls have ended. They do not keep a process alive. */
  close(): void {
    callAddon(() => this.native.close());
  }

  /** Returns the finalized height according to two nodes, or one if no other answers. */
  getHeadHeight(options?: CallOptions): Promise<number> {
    return this.sendRequest("getHeadHeight", {}, options);
  }

  /** Returns the timestamp of the head, from which to count a deadline. */
  getChainTimeMs(options?: CallOptions): Promise<number> {
    return this.sendRequest("getChainTimeMs", {}, options);
  }

  /** Waits until `height` is finalized, and returns the verified height. No later read is older. */
  waitForHeight(height: number, options?: CallOptions): Promise<number> {
    return this.sendRequest("waitForHeight", { height }, options);
  }

  /** Returns the proved account, or `undefined` if it is not opened. */
  getAccount(accountId: string, options?: CallOptions): Promise<Account | undefined> {
    return this.sendRequest("getAccount", { accountId }, options);
  }

  /** Returns the proved balances at a retained `height`, or `undefined` before the opening. */
  getAccountAt(
    accountId: string,
    height: number,
    options?: CallOptions,
  ): Promise<PastAccount | undefined> {
    return this.sendRequest("getAccountAt", { accountId, height }, options);
  }

  /**
   * Returns the hold that transaction `holdId` created, which may have ended since, or `undefined`
   * if it created none. The token of the settler or of any account in a leg suffices.
   */
  async getHoldTerms(holdId: string, options?: CallOptions): Promise<OpenHold | undefined> {
    const { id, state, operation } = await this.getReceipt(holdId, options);
    if (operation.type !== "hold" || state !== "applied") return undefined;
    const { type: _type, ...terms } = operation;
    return { id, ...terms };
  }

  /** Like `getHoldTerms`, but `undefined` once the hold has ended. It reads the hold's sender. */
  findHold(holdId: string, options?: CallOptions): Promise<OpenHold | undefined> {
    return this.sendRequest("findHold", { holdId }, options);
  }

  /** Returns a random UUIDv7 with the local time, corrected by the chain's time. */
  generatePaymentId(options?: CallOptions): Promise<string> {
    return this.sendRequest("generatePaymentId", {}, options);
  }

  /**
   * Executes `operation` at most once, under `paymentId` or, if that expires unused, a successor.
   * Any process may repeat the call with the same `paymentId`, and gets the first outcome.
   */
  async executeOrder(
    sender: string,
    key: AccountKey,
    operation: Order,
    options: OrderOptions,
  ): Promise<Receipt> {
    const cosigners = copyFields(options?.cosigners) as Record<string, AccountKey>;
    const [fields, keys] = [
      { sender, operation, cosigners: Object.keys(cosigners) },
      Object.values(cosigners),
    ];
    return this.sendRequest("executeOrder", fields, options, [key, ...keys]);
  }

  /**
   * Opens one account for each `paymentId`, and names it in the receipt's `openedAccount`.
   * `publicKey` is the text of `formatPublicKey` or `basalt key show`.
   */
  openAccount(
    registrarKey: AccountKey,
    publicKey: string,
    options: PaymentOptions,
  ): Promise<Receipt> {
    return this.sendRequest("openAccount", { publicKey }, options, [registrarKey]);
  }

  /** Returns the first of `paymentId` and its successors that is not proved to have expired. */
  resolvePaymentId(sender: string, paymentId: string, options?: CallOptions): Promise<string> {
    return this.sendRequest("resolvePaymentId", { sender, paymentId }, options);
  }

  /**
   * Returns the proved status of exactly this id. For an order, pass the result of
   * `resolvePaymentId`, because the first id stays `expired` after a successor has paid.
   */
  async getPayment(
    sender: string,
    paymentId: string,
    options?: CallOptions,
  ): Promise<PaymentStatus> {
    return (await this.getPayments(sender, [paymentId], options))[0] as PaymentStatus;
  }

  /** Like `getPayment`, with one read for each 4,096 `paymentIds`. */
  getPayments(
    sender: string,
    paymentIds: readonly string[],
    options?: CallOptions,
  ): Promise<PaymentStatus[]> {
    return this.sendRequest("getPayments", { sender, paymentIds }, options);
  }

  /** Returns the final receipt of an executed transaction, or throws `OutcomeUnknownError`. */
  getReceipt(transactionId: string, options?: CallOptions): Promise<Receipt> {
    return this.sendRequest("getReceipt", { transactionId }, options);
  }

  /** Like `getReceipt`, as JSON with its proof, for `Genesis.verifyReceipt`. */
  exportReceipt(transactionId: string, options?: CallOptions): Promise<string> {
    return this.runRequest("exportReceipt", { transactionId }, options);
  }

  /** Returns the proved heights and balances of a period of `iterateStatement`. */
  async getPeriod(accountId: string, options?: Bounds & CallOptions): Promise<Period> {
    const { signal, ...bounds } = copyFields(options);
    const page = await this.sendRequest<Period>("getPeriod", { accountId, bounds }, { signal });
    const { fromHeight, toHeight, isUnfinished, openingBalances, closingBalances } = page;
    const held = { openingHeld: page.openingHeld, closingHeld: page.closingHeld };
    return { fromHeight, toHeight, isUnfinished, openingBalances, closingBalances, ...held };
  }

  /** Yields the verified entries, newest first. Throws `UnavailableError` where no node has them. */
  async *iterateStatement(
    accountId: string,
    options?: Bounds & CallOptions,
  ): AsyncGenerator<StatementEntry, void> {
    const { signal, ...bounds } = copyFields(options);
    const statement = callAddon(() =>
      this.native.openStatement(accountId, formatJson(bounds, "bounds")),
    );
    for (;;) {
      const text = await runCall(() => statement.readPage(), signal);
      const [page, entries] = await parseInSlices<[] | undefined, StatementEntry>(text);
      if (!page) return;
      for (const entry of entries) {
        checkSignal(signal);
        yield entry;
      }
    }
  }

  /**
   * Yields the verified events of all shards, of `shards` or of `accountId`, by block. After an
   * error, continue with a new iterator from the height after the last block.
   */
  async *iterateEvents(options?: EventOptions): AsyncGenerator<BlockEvents, void> {
    let { signal, fromHeight, ...query } = copyFields(options);
    const feed = callAddon(() => this.native.openFeed(formatJson(query, "options")));
    try {
      for (;;) {
        const text = await runCall(
          () => feed.readBlock(formatJson(fromHeight, "fromHeight")),
          signal,
        );
        const [block, events] = await parseInSlices<BlockEvents | undefined, LedgerEvent>(text);
        if (!block) return;
        // The addon replaces a repeat of the preceding event's operation by one without legs.
        events.forEach((event, index) => {
          const previous = events[index - 1];
          if (previous && event.operation.type === "payment" && event.operation.legs.length === 0) {
            event.operation = { ...previous.operation };
          }
        });
        checkSignal(signal);
        fromHeight = block.height + 1;
        yield { height: block.height, events };
      }
    } finally {
      feed.close();
    }
  }

  private async sendRequest<T>(...request: Parameters<Client["runRequest"]>): Promise<T> {
    return parseJson(await this.runRequest(...request));
  }

  /** Passes on all `options` except `signal`, so that the addon refuses an unknown one. */
  private async runRequest(
    name: string,
    fields: object,
    options?: CallOptions,
    keys: readonly AccountKey[] = [],
  ): Promise<string> {
    const { signal, ...otherOptions } = copyFields(options);
    const createCall = () =>
      this.native.createCall(
        formatJson({ [name]: { ...otherOptions, ...fields } }, name),
        keys.map((key) => (key instanceof SigningKey ? key.native : key.publicKey)),
      );
    return runCall(
      createCall,
      signal,
      keys.filter((key): key is Signer => !(key instanceof SigningKey)),
    );
  }
}
