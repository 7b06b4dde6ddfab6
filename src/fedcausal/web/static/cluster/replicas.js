// Which replica gets the app's requests: the one that served the page, unless another is healthier.

const HEALTH_TIMEOUT_MS = 4000;

async function probeReplica(origin) {
  try {
    const response = await fetch(`${origin}/health`, { signal: AbortSignal.timeout(HEALTH_TIMEOUT_MS) });
    return { origin, isReachable: true, hasQuorum: (await response.json()).has_quorum === true };
  } catch {
    return { origin, isReachable: false, hasQuorum: false };
  }
}

class ReplicaSelector {
  constructor() {
    this.current = { origin: location.origin, isReachable: true, hasQuorum: true };
    // The origins of all members, from the last cluster status.
    this.origins = [];
    // Aborts the requests in flight to a replica that has stopped responding.
    this.controller = new AbortController();
    this.pendingSelection = null;
  }

  setMembers(members) {
    const listOrigins = (key) => members.filter((item) => item[key]).map((item) => new URL(item[key]).origin);
    // A browser that uses the institution's certificate does not trust the API ports.
    const webOrigins = listOrigins("web_url");
    this.origins = webOrigins.includes(location.origin) ? webOrigins : listOrigins("url");
  }

  /** The cluster status needs a token. Before the sign-in, the content security policy lists the members. */
  async discoverMembers() {
    if (this.origins.length > 0) return;
    const options = { method: "HEAD", signal: AbortSignal.timeout(HEALTH_TIMEOUT_MS) };
    const response = await fetch("/", options).catch(() => null);
    const urls = response?.headers.get("Content-Security-Policy")?.match(/https:[^\s;]+/g) ?? [];
    this.setMembers(urls.map((url) => ({ url })));
  }

  /** Concurrent callers share one round of probes. */
  selectReplica() {
    this.pendingSelection ??= this.probeReplicas().finally(() => (this.pendingSelection = null));
    return this.pendingSelection;
  }

  async probeReplicas() {
    const probes = await Promise.all([...new Set([location.origin, this.current.origin])].map(probeReplica));
    if (!probes.some((probe) => probe.hasQuorum)) {
      const others = this.origins.filter((origin) => probes.every((probe) => probe.origin !== origin));
      probes.push(...(await Promise.all(others.map(probeReplica))));
    }
    const previous = probes.find((probe) => probe.origin === this.current.origin);
    this.current =
      probes.find((probe) => probe.hasQuorum) ?? probes.find((probe) => probe.isReachable) ?? previous;
    if (!previous.isReachable && this.current !== previous) {
      this.controller.abort();
      this.controller = new AbortController();
    }
  }
}

export const replicas = new ReplicaSelector();
