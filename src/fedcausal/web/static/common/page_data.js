export function decompressJson(base64) {
  const bytes = Uint8Array.from(atob(base64), (character) => character.charCodeAt(0));
  return new Response(new Blob([bytes]).stream().pipeThrough(new DecompressionStream("gzip"))).json();
}

/** Return the data that web/offline_page.py embedded. */
export function readPageData() {
  return decompressJson(document.getElementById("report-data").textContent);
}
