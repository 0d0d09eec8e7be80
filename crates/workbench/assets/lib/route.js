// The page's state in the URL's fragment: `#/PAGE?dataset=...&query=...`. Browsers never send a fragment to a server.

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
  history.replaceState(null, "", formatRoute(page, parameters));
}

/** Like `replaceRoute`, but the browser's Back button returns to the previous URL. */
export function pushRoute(page, parameters) {
  if (formatRoute(page, parameters) !== location.hash) history.pushState(null, "", formatRoute(page, parameters));
}
