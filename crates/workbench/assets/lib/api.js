// Calls the HTTP interface of the node that served the page.

import { parseDuration } from "./dates.js";
import { parseJson } from "./json.js";

const TOKEN_KEY = "userseq.token";
/** How long a node may take to answer, on top of the timeout of a query. */
const RESPONSE_TIMEOUT_SECONDS = 10;
const DEFAULT_QUERY_TIMEOUT_SECONDS = 60;
/** The `extraSeconds` of a request that moves a whole table or result. */
export const TRANSFER_TIMEOUT_SECONDS = 3600;
const QUERY_REMEDIES = { too_large: "Use fewer breakdown properties, a shorter date range or more filters." };

/** An error response, or with the code `unreachable` the lack of a response. */
class ApiError extends Error {
  constructor(code, message, remedy) {
    super(message);
    Object.assign(this, { code, remedy });
  }
}

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

/** Keeps `token` until the tab is closed; null removes it. The reload drops all that the page has from the previous one. */
export function setToken(token) {
  if (token !== getToken()) sessionStorage.clear();
  if (token !== null) sessionStorage.setItem(TOKEN_KEY, token);
  location.reload();
}

/** The last PUT or DELETE, while no response has confirmed it. It may still arrive. */
let unconfirmedWrite = null;

/**
 * Returns the Idempotency-Key of a write. A repetition of the unconfirmed write has its key, so only one applies. A write
 * from another dialog or page, which has another `signal`, is no repetition.
 */
function chooseIdempotencyKey(method, path, body, signal) {
  const request = [method, path, body, signal];
  if (!unconfirmedWrite?.request.every((field, index) => field === request[index])) {
    unconfirmedWrite = { request, key: crypto.getRandomValues(new Uint32Array(4)).join("-") };
  }
  return unconfirmedWrite.key;
}

/**
 * Aborting `signal` closes the request, which stops a query on every node. A `body` that is no Blob is sent as JSON.
 * With `isFile`, the result is a Blob. With `isCreateOnly`, the server refuses to replace an item. `remedies` has the
 * advice for this request by error code.
 */
export async function callApi(
  path,
  { method = "GET", body, signal, extraSeconds = 0, isFile = false, isCreateOnly = false, remedies } = {},
) {
  const timeoutSeconds = RESPONSE_TIMEOUT_SECONDS + Math.ceil(extraSeconds);
  const timeout = AbortSignal.timeout(timeoutSeconds * 1000);
  const headers = getToken() ? { Authorization: `Bearer ${getToken()}` } : {};
  if (isCreateOnly) headers["If-None-Match"] = "*";
  const payload = body instanceof Blob ? body : JSON.stringify(body);
  const key = ["PUT", "DELETE"].includes(method) ? chooseIdempotencyKey(method, path, payload, signal) : null;
  if (key) headers["Idempotency-Key"] = key;
  let response, content;
  try {
    response = await fetch(`v1/${path}`, {
      method,
      headers,
      signal: AbortSignal.any([timeout, signal ?? timeout]),
      body: payload,
    });
    content = isFile && response.ok ? await response.blob() : parseJson(await response.text());
  } catch (error) {
    signal?.throwIfAborted();
    const problem = timeout.aborted
      ? `did not answer within ${timeoutSeconds} s`
      : `sent no valid response: ${error.message}`;
    throw new ApiError("unreachable", `${location.host} ${problem}`, remedies?.unreachable);
  }
  if (response.status < 500 && unconfirmedWrite?.key === key) unconfirmedWrite = null;
  if (response.ok) return content;
  const { code, message = `status ${response.status}` } = content.error ?? {};
  throw new ApiError(code, message, remedies?.[code]);
}

/** Returns whether a request with `isCreateOnly` failed because its item exists. */
export function isAlreadyExistsError({ code, message }) {
  return code === "conflict" && message.endsWith("already exists");
}

/** Returns whether an audience was refused because users were erased after the snapshot of its query. */
export function isErasureConflict({ code, message }) {
  return code === "conflict" && message.includes("users were erased");
}

/** Returns whether the `response` to a query warns that an operator has abandoned events of its dataset. */
export function hasLostEvents({ warnings }) {
  return warnings.some((warning) => warning.startsWith("the dataset is incomplete"));
}

/** Returns the path of the item `name` in a `collection` of `dataset`, such as its reports. */
export function formatItemPath(dataset, collection, name) {
  return `datasets/${dataset.name}/${collection}/${encodeURIComponent(name)}`;
}

export function runQuery(dataset, query, signal) {
  const extraSeconds = parseDuration(query.timeout) ?? DEFAULT_QUERY_TIMEOUT_SECONDS;
  return callApi(`datasets/${dataset.name}/query`, {
    method: "POST",
    body: query,
    signal,
    extraSeconds,
    remedies: QUERY_REMEDIES,
  });
}

/** `body` is that of `POST /v1/sql`, and `options` are as for `callApi`. */
export function runSql(body, options) {
  return callApi("sql", { method: "POST", body, extraSeconds: DEFAULT_QUERY_TIMEOUT_SECONDS, ...options });
}

/** Resolves to `run(snapshot)` while the cluster keeps `snapshot`, and to `run(undefined)` afterwards. */
export function retryIfExpired(snapshot, run) {
  return run(snapshot).catch((error) => (error.code === "snapshot_expired" ? run(undefined) : Promise.reject(error)));
}

/** Returns `query` for exactly `snapshot`, or for the newest if that is undefined. */
export function withSnapshot(query, snapshot) {
  return { ...query, snapshot, min_snapshot: undefined };
}

/** Runs `query` on `snapshot` while the cluster keeps that, and on the newest one afterwards. */
export function runQueryAt(dataset, query, snapshot, signal) {
  return retryIfExpired(snapshot, (sequence) => runQuery(dataset, withSnapshot(query, sequence), signal));
}

/** Runs one request at a time: starting one aborts the previous, as does aborting `parentSignal`. */
export class RequestSlot {
  #controller = new AbortController();

  constructor(parentSignal) {
    parentSignal?.addEventListener("abort", () => this.abort());
  }

  /** Returns the signal of the new request. */
  start() {
    this.abort();
    this.#controller = new AbortController();
    return this.#controller.signal;
  }

  abort() {
    this.#controller.abort();
  }
}
