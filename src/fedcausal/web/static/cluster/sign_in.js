import { createButton, createElement, createError, createField, createParagraph, setChildren } from "../common/dom.js";
import { createEdgeIcon } from "../common/marks.js";
import { getJson, POLL_TIMEOUT_MS, setToken } from "./api.js";
import { replicas } from "./replicas.js";
import { finishSingleSignOn, startSingleSignOn } from "./single_sign_on.js";

async function readToken(file) {
  const token = (await new Response(file).json().catch(() => null))?.token;
  if (typeof token !== "string") throw new Error(`${file.name} is not a fedcausal credential file.`);
  return token;
}

/** Resolve once the cluster has accepted a token. */
export async function signIn() {
  await replicas.discoverMembers();
  const message = createElement("div");
  if (await finishSingleSignOn().catch((error) => void setChildren(message, createError(error)))) return;
  const singleSignOn = createElement("div", { hidden: true });
  getJson("v1/sign-in", {}, POLL_TIMEOUT_MS).then(
    (provider) => {
      if (!provider) return;
      const label = `Continue with ${new URL(provider.issuer).hostname}`;
      const attributes = { type: "button" };
      setChildren(singleSignOn, createButton(label, () => startSingleSignOn(provider), "button primary", attributes));
      singleSignOn.hidden = false;
    },
    () => null,
  );
  return new Promise((resolve) => {
    const token = createElement("input", { type: "password", autocomplete: "off", required: true });

    async function tryToken(pendingToken) {
      try {
        const text = (await pendingToken).trim();
        // A request with any other character in a header fails like an outage.
        if (!/^[!-~]+$/.test(text))
          throw new Error("This is not a token: a token is printable ASCII without spaces.");
        setToken(text);
        const { role } = await getJson("v1/identity");
        if (role === "monitor") throw new Error("The role monitor may read only the cluster's health.");
        resolve();
      } catch (error) {
        setToken(null);
        setChildren(message, createError(error));
      }
    }

    const onsubmit = (event) => {
      event.preventDefault();
      tryToken(token.value);
    };
    const onchange = (event) => event.target.files.length && tryToken(readToken(event.target.files[0]));
    setChildren(
      document.body,
      createElement(
        "form",
        { class: "card sign-in", onsubmit },
        createElement("h1", {}, createEdgeIcon("partial"), "fedcausal"),
        singleSignOn,
        createParagraph(
          "Sign in with the credential file from your administrator. Only its token is sent.",
          "muted",
        ),
        createField("Credential file", createElement("input", { type: "file", accept: ".json", onchange })),
        createField("Or its token", token),
        createElement("button", { class: "button primary" }, "Sign in"),
        message,
      ),
    );
  });
}
