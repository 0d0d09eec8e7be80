// The page's state in the URL's fragment: `#/PAGE?dataset=...&query=...`. Browsers never send a fragment to a server.
//
// A URL has queries and user ids, so each entry of the browser's history belongs to the token under which it was opened.

const OWNER_KEY = "userseq.owner";

/** Returns a random id of the current token, or null until the cluster has accepted it. `setToken` clears it. */
function getOwnerId() {
  return sessionStorage.getItem(OWNER_KEY);
}

/** Clears the current URL if it belongs to another token, and otherwise makes it the current token's. */
export function checkRouteOwner() {
  const isForeign = history.state !== null && history.state !== getOwnerId();
  history.replaceState(getOwnerId(), "", isForeign ? "#/" : location.href);
}

/** Records that the cluster has accepted the token. Until then, a link outlasts failed attempts to sign in. */
export function acceptRouteOwner() {
  if (!getOwnerId()) sessionStorage.setItem(OWNER_KEY, crypto.getRandomValues(new Uint32Array(4)).join("-"));
  checkRouteOwner();
}

export function readRoute() {
  const [, page, search] = /^#?\/?([^?]*)\??(.*)$/s.exec(location.hash);
  return { page, parameters: Object.fromEntries(new URLSearchParams(search)) };
}

export function formatRoute(page, parameters) {
  return `#/${page}?${new URLSearchParams(Object.entries(parameters).filter(([, value]) => value))}`;
}

/** Opens a page, also if it is the current one. */
export function navigateTo(page, parameters) {
  pushRoute(page, parameters);
  dispatchEvent(new HashChangeEvent("hashchange"));
}

/** Updates the URL without opening the page again. */
export function replaceRoute(page, parameters) {
  history.replaceState(getOwnerId(), "", formatRoute(page, parameters));
}

/** Like `replaceRoute`, but the browser's Back button returns to the previous URL. */
export function pushRoute(page, parameters) {
  if (formatRoute(page, parameters) !== location.hash)
    history.pushState(getOwnerId(), "", formatRoute(page, parameters));
}
