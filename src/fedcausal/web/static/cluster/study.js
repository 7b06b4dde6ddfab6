// The study that the tab shows. Only the address selects it, so every link and reload keeps it.
const DEFAULT_STUDY = "default";

function readRequestedName() {
  return new URLSearchParams(location.search).get("study") || null;
}

class Study {
  constructor() {
    this.setPermittedNames(null);
  }

  /** `names` are the user's studies, or null while they are unknown. */
  setPermittedNames(names) {
    this.permittedNames = names;
    // It stays until the sign-out, so that a change of the user's memberships does not switch the study.
    this.implicitName ??= names && (names.length === 1 ? names[0] : DEFAULT_STUDY);
    if (names === null) this.implicitName = null;
  }

  /** Null until the cluster has told which study an address without one means. */
  getName() {
    return readRequestedName() ?? this.implicitName;
  }

  isRefused() {
    return this.permittedNames !== null && !this.permittedNames.includes(this.getName());
  }

  /** Return the address of the present page and study at the replica `origin`. */
  formatUrl(origin) {
    const name = this.implicitName === DEFAULT_STUDY ? readRequestedName() : this.getName();
    return `${origin}/${name ? formatStudyQuery(name) : ""}${location.hash}`;
  }
}

export function formatStudyQuery(name) {
  return `?${new URLSearchParams({ study: name })}`;
}

export const study = new Study();
