// Calls the HTTP interface of the node that served the page.

import { parseJson } from "./json.js";

const TOKEN_KEY = "userseq.token";

/** An error response, or with the code `unreachable` the lack of a response. */
class ApiError extends Error {
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

/** Keeps `token` until the tab is closed; null removes it. */
export function setToken(token) {
  if (token === null) sessionStorage.removeItem(TOKEN_KEY);
  else sessionStorage.setItem(TOKEN_KEY, token);
}

/** Aborting `signal` closes the request, which stops a query on every node. */
export async function callApi(path, { method = "GET", body, signal } = {}) {
  const headers = getToken() ? { Authorization: `Bearer ${getToken()}` } : {};
  let response, content;
  try {
    response = await fetch(`v1/${path}`, { method, headers, signal, body: JSON.stringify(body) });
    content = parseJson(await response.text());
  } catch (error) {
    signal?.throwIfAborted();
    throw new ApiError("unreachable", `${location.host} sent no valid response: ${error.message}`);
  }
  if (!response.ok) throw new ApiError(content.error?.code, content.error?.message ?? `status ${response.status}`);
  return content;
}

export function runQuery(dataset, query, signal) {
  return callApi(`datasets/${dataset.name}/query`, { method: "POST", body: query, signal });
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
