// Keeps the page current by fetching it again. The server writes all the HTML.
"use strict";

const period = 2000;
let freshAt = Date.now(), failed = false, refusal = "";

async function refresh() {
  const response = await fetch(location.origin + location.pathname + location.search, {
    signal: AbortSignal.timeout(5 * period),
  });
  if (!response.ok) throw new Error(response.statusText, {cause: `${response.status}: ${(await response.text()).slice(0, 200)}`});
  const fresh = new DOMParser().parseFromString(await response.text(), "text/html");
  // Whatever comes or goes above it, the field in use stays where it is on the screen.
  const field = document.querySelector("input:focus"), top = field?.getBoundingClientRect().top;
  for (const part of ["nav", "main"]) update(document.querySelector(part), fresh.querySelector(part));
  if (field?.isConnected) scrollBy(0, field.getBoundingClientRect().top - top);
  freshAt = Date.now();
}

// Changes only what differs, so the reader keeps their selection, focus, scrolling and typing.
// A field keeps the first value that it gets: a look-up must ask what its reader saw there.
function update(old, next) {
  if (old.nodeName !== next.nodeName || old.getAttribute?.("id") !== next.getAttribute?.("id")) {
    old.replaceWith(next);
  } else if (old.nodeType !== Node.ELEMENT_NODE) {
    if (old.data !== next.data) old.data = next.data;
  } else if (old.nodeName === "INPUT") {
    if (!old.defaultValue && old !== document.activeElement) old.defaultValue = next.defaultValue;
  } else {
    for (const name of old.getAttributeNames()) if (!next.hasAttribute(name)) old.removeAttribute(name);
    for (const {name, value} of next.attributes) if (old.getAttribute(name) !== value) old.setAttribute(name, value);
    const has = [...old.childNodes], wants = [...next.childNodes];
    wants.forEach((child, i) => i < has.length ? update(has[i], child) : old.append(child));
    has.slice(wants.length).forEach(child => child.remove());
  }
}

// A frozen signer leaves the fetch open, so the figures' age counts too.
function showAge() {
  const age = Date.now() - freshAt, notice = document.getElementById("stale");
  notice.hidden = !failed && age < 2 * period;
  notice.textContent = `${refusal ? "Refused" : "No answer"} for ${Math.round(age / 1000)} s: these figures are old. ${refusal}`;
}

async function keepFresh() {
  if (!document.hidden) [failed, refusal] = await refresh().then(() => [false, ""], error => [true, error.cause ?? ""]);
  showAge();
  setTimeout(keepFresh, period);
}

setTimeout(keepFresh, period);
setInterval(showAge, period / 4);
document.addEventListener("visibilitychange", showAge);
