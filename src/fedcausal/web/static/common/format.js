export function formatCount(count) {
  return Math.round(count).toLocaleString("en");
}

export function formatCompactCount(count) {
  return count.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 });
}

export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** Rounded down, so that only a share of exactly 1 reads 100%. */
export function formatShare(share) {
  return `${Math.floor(100 * share + 1e-4)}%`;
}

export function formatTime(seconds) {
  return `${new Date(seconds * 1000).toISOString().slice(0, 16).replace("T", " ")} UTC`;
}
