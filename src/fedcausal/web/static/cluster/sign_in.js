import { createElement, createError, createField, createParagraph, setChildren } from "../common/dom.js";
import { createEdgeIcon } from "../common/marks.js";
import { getJson, setToken } from "./api.js";
import { replicas } from "./replicas.js";

async function readToken(file) {
  const token = (await new Response(file).json().catch(() => null))?.token;
  if (typeof token !== "string") throw new Error(`${file.name} is not a fedcausal credential file.`);
  return token;
}

/** Resolve once the cluster has accepted a token. */
export async function signIn() {
  await replicas.discoverMembers();
  return new Promise((resolve) => {
    const message = createElement("div");
    const token = createElement("input", { type: "password", autocomplete: "off", required: true });

    async function tryToken(pendingToken) {
      try {
        const text = (await pendingToken).trim();
        // A request with any other character in a header fails like an outage.
        if (!/^[!-~]+$/.test(text))
          throw new Error("This is not a token: a token is printable ASCII without spaces.");
        setToken(text);
        await getJson("v1/identity");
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
