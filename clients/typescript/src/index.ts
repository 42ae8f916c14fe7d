/** A client of Cutwater, which does what is easy to get wrong: retrying safely, failing over and resuming. */

export { Client } from "./client.js";
export { LongNumber } from "./json.js";
export type {
  AddQueryOptions,
  AskOptions,
  CallOptions,
  ClientOptions,
  ReadOptions,
  SnapshotOptions,
  SubscribeOptions,
  SubscriptionOptions,
  WatchOptions,
  WhyOptions,
} from "./client.js";
export type {
  Answer,
  Behind,
  Cause,
  Change,
  Cut,
  Explanation,
  Head,
  Json,
  LatestWrite,
  Meta,
  Page,
  Part,
  Pattern,
  Positions,
  Row,
  SourceRows,
  Step,
  Subscription,
  Supposed,
  Value,
  Waiting,
  WatchEvent,
} from "./documents.js";
export { Aborted, CutwaterError, InDoubt, Interrupted, Refused, Unavailable, Unresolved } from "./errors.js";
export type { RuleError } from "./errors.js";
export { ACKED, type Events } from "./events.js";
export type { Clear, Collection, Rows, Transaction } from "./transaction.js";
export type { Producer, ProducerOptions, Receipt } from "./producer.js";
