// OpenID Connect's authorization code flow with PKCE. The cluster redeems the code, and keeps the session.
import { sendText, setToken } from "./api.js";

const ATTEMPT_KEY = "fedcausal-sign-in";
const REDIRECT_URI = `${location.origin}/`;

function encodeBase64Url(bytes) {
  return btoa(String.fromCharCode(...bytes)).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
}

function createSecret() {
  return encodeBase64Url(crypto.getRandomValues(new Uint8Array(32)));
}

async function computeDigest(text) {
  return new Uint8Array(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(text)));
}

/** Leave for the provider. The nonce is the token's digest, so the code is useless without this tab's token. */
export async function startSingleSignOn(provider) {
  const attempt = {
    state: createSecret(),
    verifier: createSecret(),
    token: createSecret(),
    route: location.search + location.hash,
  };
  sessionStorage.setItem(ATTEMPT_KEY, JSON.stringify(attempt));
  const tokenDigest = await computeDigest(attempt.token);
  const parameters = {
    response_type: "code",
    client_id: provider.client_id,
    scope: provider.scope,
    redirect_uri: REDIRECT_URI,
    state: attempt.state,
    nonce: Array.from(tokenDigest, (byte) => byte.toString(16).padStart(2, "0")).join(""),
    code_challenge: encodeBase64Url(await computeDigest(attempt.verifier)),
    code_challenge_method: "S256",
  };
  const url = new URL(provider.authorization_endpoint);
  for (const [name, value] of Object.entries(parameters)) url.searchParams.set(name, value);
  location.assign(url);
}

/** Return whether the provider has sent the browser back with a code that started a session. */
export async function finishSingleSignOn() {
  const response = new URLSearchParams(location.search);
  if (!response.has("code") && !response.has("error")) return false;
  const attempt = JSON.parse(sessionStorage.getItem(ATTEMPT_KEY));
  sessionStorage.removeItem(ATTEMPT_KEY);
  history.replaceState(null, "", REDIRECT_URI + (attempt?.route ?? ""));
  if (!attempt || response.get("state") !== attempt.state)
    throw new Error("This tab did not start that sign-in. Sign in again.");
  if (response.has("error"))
    throw new Error(`The provider refused the sign-in: ${response.get("error_description") ?? response.get("error")}`);
  setToken(attempt.token);
  try {
    const body = { code: response.get("code"), code_verifier: attempt.verifier, redirect_uri: REDIRECT_URI };
    await sendText("POST", "v1/sessions", body);
  } catch (error) {
    setToken(null);
    throw error;
  }
  return true;
}
