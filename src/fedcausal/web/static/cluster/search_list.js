import { formatTime } from "../common/format.js";
import { getJson, POLL_TIMEOUT_MS } from "./api.js";

const POLL_PAGE_SIZE = 20;
const MAX_PAGE_SIZE = 1000;

export function isActive(search) {
  return ["queued", "running", "paused"].includes(search.state);
}

export function getSearchLabel(search) {
  const label = search.name || search.search_id;
  const population = search.settings?.population;
  return population ? `${label} (population ${population})` : label;
}

/** Only the current official graph's search is "official". */
export function getRole(search) {
  if (search.is_official) return "official";
  if (!search.replaces_official) return "exploratory";
  return search.state === "published" ? "superseded" : "for publication";
}

/** Every search of the cluster, last submitted first. It keeps its content during an outage. */
export class SearchList {
  constructor() {
    // Null until the first successful refresh.
    this.searches = null;
    this.error = null;
    this.pendingRefresh = Promise.resolve();
  }

  /** Resolve to the error, or null. Refreshes run in turn, so an old response never replaces a new one. */
  refresh() {
    this.pendingRefresh = this.pendingRefresh
      .then(() => this.fetchChanges())
      .then(
        () => (this.error = null),
        (error) => (this.error = error),
      );
    return this.pendingRefresh;
  }

  /** A finished search can only be superseded, so reading stops after the oldest one that was active. */
  async fetchChanges() {
    const known = this.searches ?? [];
    // A replica without a quorum lists one search only, so such a list is read again in full.
    const lastId = known.length > 1 ? (known.findLast(isActive) ?? known[0]).search_id : undefined;
    const fetched = new Map();
    for (
      let offset = 0, limit = POLL_PAGE_SIZE;
      ;
      offset += limit, limit = Math.min(2 * limit, MAX_PAGE_SIZE)
    ) {
      const page = await getJson("v1/searches", { offset, limit, allow_stale: true }, POLL_TIMEOUT_MS);
      for (const search of page) fetched.set(search.search_id, search);
      if (page.length < limit) return (this.searches = [...fetched.values()]);
      if (fetched.has(lastId)) break;
    }
    const newer = [...fetched.values()];
    const older = known.slice(known.findLastIndex((search) => fetched.has(search.search_id)) + 1);
    if (newer.some((search) => search.is_official)) for (const search of older) search.is_official = false;
    return (this.searches = [...newer, ...older]);
  }

  listPublished() {
    return (this.searches ?? []).filter(({ state }) => state === "published");
  }

  findOfficial() {
    return this.searches?.find((search) => search.is_official);
  }

  findPublished(searchId) {
    return this.listPublished().find((search) => search.search_id === searchId);
  }

  /** Return [search id, label] for each published graph. An option cannot hold a bdi element. */
  listGraphOptions() {
    return this.listPublished().map((search) => [
      search.search_id,
      `${getRole(search)} · \u2068${getSearchLabel(search)}\u2069 · ${formatTime(search.finished_at)}`,
    ]);
  }
}
