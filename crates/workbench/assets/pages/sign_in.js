// Asks for a token, on a cluster that has a secret.

import { createErrorNotice } from "../controls/status.js";
import { getToken, setToken } from "../lib/api.js";
import { html } from "../lib/dom.js";

/** `error` is the node's refusal. */
export function createSignInPage(error) {
  const heading = [html.img({ src: "assets/icon.svg", alt: "", width: 36 }), html.h1({}, "Sign in to userseq")];
  if (location.protocol !== "https:") {
    // A token that is sent without TLS is disclosed, even though the node refuses it.
    const url = location.href.replace(/^http:/, "https:");
    const explanation = html.p(
      {},
      "This cluster requires TLS. Continue at ",
      html.a({ href: url }, `https://${location.host}`),
      ".",
    );
    return html.main({ class: "sign-in" }, html.div({ class: "card prompt" }, heading, explanation));
  }
  const input = html.input({
    type: "password",
    "aria-label": "Token",
    placeholder: "Token",
    required: true,
    autofocus: true,
    pattern: "\\s*[!-~]+\\s*",
  });
  const onsubmit = (event) => {
    event.preventDefault();
    setToken(input.value.trim());
  };
  const form = html.form(
    { class: "card prompt", onsubmit },
    heading,
    html.p({}, "Paste a token from ", html.code({}, "userseq token create"), ". It is kept until you close this tab."),
    getToken() && createErrorNotice({ message: error.message }),
    input,
    html.button({ class: "button primary" }, "Sign in"),
  );
  return html.main({ class: "sign-in" }, form);
}
