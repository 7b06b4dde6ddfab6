// Requests to the cluster. The token stays in this tab and is sent as a header.
import { replicas } from "./replicas.js";
import { study } from "./study.js";

const TOKEN_KEY = "fedcausal-token";
const REQUEST_TIMEOUT_MS = 600_000;
const MAX_ATTEMPT_COUNT = 3;
export const POLL_TIMEOUT_MS = 15_000;

class ApiError extends Error {
  /** `status` is 0 if no response arrived. */
  constructor(message, status) {
    super(message);
    this.status = status;
    this.isOutage = status === 0 || status === 503;
  }
}

export function getGraphPath(searchId, resource) {
  return `v1/graphs/${encodeURIComponent(searchId)}/${resource}`;
}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

export function setToken(token) {
  if (token === null) sessionStorage.removeItem(TOKEN_KEY);
  else sessionStorage.setItem(TOKEN_KEY, token);
}

/** Return the whole body, so that a replica that fails during a download counts as an outage too. */
async function fetchBlob(method, path, { token, parameters = {}, body, timeoutMs = REQUEST_TIMEOUT_MS }) {
  const url = new URL(path, replicas.current.origin);
  url.search = new URLSearchParams(parameters);
  const headers = { "Content-Type": "application/json", ...(token && { Authorization: `Bearer ${token}` }) };
  if (study.getName()) headers["Fedcausal-Study"] = encodeURIComponent(study.getName());
  const signal = AbortSignal.any([AbortSignal.timeout(timeoutMs), replicas.controller.signal]);
  let response, blob;
  try {
    response = await fetch(url, { method, headers, body: JSON.stringify(body), signal });
    blob = await response.blob();
  } catch {
    throw new ApiError("The cluster does not respond.", 0);
  }
  if (response.ok) return blob;
  const { detail } = await new Response(blob)
    .json()
    .catch(() => ({ detail: `HTTP status ${response.status}` }));
  throw new ApiError(
    response.status === 503 ? `The cluster is unavailable: ${detail}.` : detail,
    response.status,
  );
}

/** Every request of the API is idempotent, so it is repeated while a replica could serve it. */
async function sendRequest(method, path, options = {}) {
  // A sign-out clears the token before its last attempt.
  const token = sessionStorage.getItem(TOKEN_KEY);
  for (let attemptCount = 1; ; attemptCount++) {
    const { origin } = replicas.current;
    try {
      return await fetchBlob(method, path, { ...options, token });
    } catch (error) {
      if (!error.isOutage || attemptCount === MAX_ATTEMPT_COUNT) throw error;
      if (replicas.current.origin === origin) await replicas.selectReplica();
      if (!replicas.current.hasQuorum && replicas.current.origin === origin) throw error;
    }
  }
}

export async function getJson(path, parameters, timeoutMs) {
  return new Response(await sendRequest("GET", path, { parameters, timeoutMs })).json();
}

export async function getText(path, parameters) {
  return (await sendRequest("GET", path, { parameters })).text();
}

export async function sendJson(method, path, body) {
  return new Response(await sendRequest(method, path, { body })).json();
}

export async function sendText(method, path, body) {
  return (await sendRequest(method, path, { body })).text();
}

export async function downloadFile(path, fileName, parameters) {
  saveBlob(await sendRequest("GET", path, { parameters }), fileName);
}

export function saveBlob(blob, fileName) {
  const url = URL.createObjectURL(blob);
  Object.assign(document.createElement("a"), { href: url, download: fileName }).click();
  URL.revokeObjectURL(url);
}
