// An edge's stability, as the list of edges and the pair's panel both show it.
import { createBadge, createNameList } from "../common/dom.js";
import { getPairKey } from "../common/marks.js";

// By source. A cluster repeats the search without each site, so the app asks once, and only on demand.
const requests = new WeakMap();

export function hasRequestedStabilities(source) {
  return requests.has(source);
}

/** Return a map from pair keys to the entries of the API's stability response. */
export async function loadStabilities(source) {
  if (!requests.has(source)) requests.set(source, source.getStability());
  try {
    const entries = await requests.get(source);
    return new Map(entries.map((entry) => [getPairKey(entry.test.x, entry.test.y), entry]));
  } catch (error) {
    requests.delete(source);
    throw error;
  }
}

export function createStabilityBadges(stability) {
  if (!stability) return "";
  const badges = [];
  if (stability.critical_sites.length) {
    badges.push(createBadge(stability.is_complete ? "needs" : "a test rests on", "paused"), " ", createNameList(stability.critical_sites), " ");
  }
  if (stability.threshold_verdicts.some(({ verdict }) => verdict !== "dependent")) {
    badges.push(createBadge("lost at stricter thresholds", "paused"));
  }
  if (badges.length) return badges;
  return stability.is_complete ? createBadge("stable", "published") : "tests hold; search not repeated";
}
