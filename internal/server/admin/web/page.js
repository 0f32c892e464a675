// Keeps the page current by fetching it again. The server writes all the HTML.
"use strict";

const period = 2000;

async function refresh() {
  const response = await fetch(location.origin + location.pathname + location.search, {
    signal: AbortSignal.timeout(5 * period),
  });
  if (!response.ok) throw new Error(response.statusText);
  const fresh = new DOMParser().parseFromString(await response.text(), "text/html");
  for (const id of ["live", "answer"]) {
    const old = document.getElementById(id), next = fresh.getElementById(id);
    if (old && next && !inUse(old)) old.replaceWith(next);
  }
}

// Replacing a part would lose the reader's selection, or their place on the keyboard.
function inUse(part) {
  const selection = getSelection();
  return part.contains(document.activeElement) || !selection.isCollapsed && selection.containsNode(part, true);
}

async function keepFresh() {
  if (!document.hidden) {
    document.getElementById("stale").hidden = await refresh().then(() => true, () => false);
  }
  setTimeout(keepFresh, period);
}

setTimeout(keepFresh, period);
