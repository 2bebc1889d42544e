/** The TypeScript SDK of the Basalt ledger, which binds the Rust SDK. */

export * from "./client";
export * from "./errors";
export * from "./genesis";
export * from "./keys";
export type * from "./types";
