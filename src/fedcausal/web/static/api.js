// Requests to the replica that served the page. The token stays in this tab and is sent as a header.

const TOKEN_KEY = "fedcausal-token";
const REQUEST_TIMEOUT_MS = 600_000;

export class ApiError extends Error {
  constructor(message, status) {
    super(message);
    this.status = status;
  }
}

export function getGraphPath(searchId, resource) {
  return `graphs/${encodeURIComponent(searchId)}/${resource}`;
}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

export function setToken(token) {
  if (token === null) sessionStorage.removeItem(TOKEN_KEY);
  else sessionStorage.setItem(TOKEN_KEY, token);
}

export async function sendRequest(method, path, body, timeoutMs = REQUEST_TIMEOUT_MS) {
  const headers = {
    Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`,
    "Content-Type": "application/json",
  };
  const options = { method, headers, body: JSON.stringify(body), signal: AbortSignal.timeout(timeoutMs) };
  const response = await fetch(`v1/${path}`, options).catch(() => {
    throw new ApiError("This replica does not respond.", 0);
  });
  if (response.ok) return response;
  const { detail } = await response.json().catch(() => ({ detail: `HTTP status ${response.status}` }));
  throw new ApiError(detail, response.status);
}

export async function getJson(path, parameters = {}, timeoutMs = REQUEST_TIMEOUT_MS) {
  return (
    await sendRequest("GET", `${path}?${new URLSearchParams(parameters)}`, undefined, timeoutMs)
  ).json();
}

export async function downloadFile(path, name) {
  saveBlob(await (await sendRequest("GET", path)).blob(), name);
}

export function saveBlob(blob, name) {
  const url = URL.createObjectURL(blob);
  Object.assign(document.createElement("a"), { href: url, download: name }).click();
  URL.revokeObjectURL(url);
}
