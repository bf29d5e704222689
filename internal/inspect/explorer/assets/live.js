// Keeps a live page up to date. Every page is whole without this script.

const refreshMs = 1000;
const answerMs = 20000;

const main = /** @type {HTMLElement} */ (document.getElementById("main"));
const notice = /** @type {HTMLElement} */ (document.getElementById("notice"));
const pause = /** @type {HTMLButtonElement} */ (document.getElementById("pause"));

let paused = false;
let readAt = new Date();

/**
 * Makes a node like another in place, so that focus, selection and open lists stay.
 * @param {ChildNode} shown
 * @param {ChildNode} fresh
 */
function patch(shown, fresh) {
  if (shown.isEqualNode(fresh)) return;
  if (!(shown instanceof Element && fresh instanceof Element && shown.tagName === fresh.tagName)) {
    shown.replaceWith(fresh);
    return;
  }
  for (const name of shown.getAttributeNames()) {
    if (name !== "open" && !fresh.hasAttribute(name)) shown.removeAttribute(name);
  }
  for (const { name, value } of fresh.attributes) shown.setAttribute(name, value);
  const had = [...shown.childNodes];
  const wanted = [...fresh.childNodes];
  wanted.forEach((child, i) => (i < had.length ? patch(had[i], child) : shown.append(child)));
  had.slice(wanted.length).forEach((child) => child.remove());
}

/**
 * Returns what a control is, wherever an update puts it: its ID, or the address that it leads to.
 * @param {Element} control
 */
function identity(control) {
  return control.id || control.getAttribute("href");
}

/**
 * Lists the controls of the page that have an identity, in order.
 * @param {string | null} wanted
 */
function controls(wanted) {
  const all = /** @type {NodeListOf<HTMLElement>} */ (main.querySelectorAll("a[href], input, button, summary"));
  return [...all].filter((control) => identity(control) === wanted);
}

/**
 * Updates the page, and leaves the focus on the same control. Patching alone could turn a link into another.
 * If that control is gone, the focus goes to what stood around it, so Tab goes on from there and Enter does nothing.
 * @param {HTMLElement} fresh
 */
function update(fresh) {
  const focused = document.activeElement;
  if (!(focused instanceof HTMLElement) || focused === main || !main.contains(focused)) {
    patch(main, fresh);
    return;
  }
  const wanted = identity(focused);
  const rank = controls(wanted).indexOf(focused);
  const around = [];
  for (let place = rank < 0 ? focused : focused.parentElement; place; place = place.parentElement) around.push(place);
  patch(main, fresh);
  const same = rank < 0 ? [] : controls(wanted);
  const target = same[rank] ?? same.at(-1) ?? around.find((place) => place.isConnected) ?? main;
  if (same.length === 0) target.tabIndex = -1;
  target.focus({ preventScroll: true });
}

/**
 * Says why the page is not being kept up to date, or with "" that it is.
 * @param {string} why
 */
function warn(why) {
  const text = why && `${why} This is the record as it was at ${readAt.toLocaleTimeString()}.`;
  if (notice.textContent !== text) notice.textContent = text;
}

async function refresh() {
  const response = await fetch(location.href, { signal: AbortSignal.timeout(answerMs) });
  const page = new DOMParser().parseFromString(await response.text(), "text/html");
  const fresh = page.getElementById("main");
  if (!fresh) throw new Error("not a page of the explorer");
  if (paused) return;
  document.title = page.title;
  update(fresh);
  readAt = new Date();
  warn("");
}

async function follow() {
  pause.hidden = false;
  while (main.hasAttribute("data-live")) {
    await new Promise((resolve) => setTimeout(resolve, refreshMs));
    if (paused) continue;
    if (document.hidden) {
      warn("Catching up.");
      continue;
    }
    const slow = setTimeout(() => paused || warn("Waiting for the keepers."), 2 * refreshMs);
    await refresh().catch(() => warn("The explorer does not answer."));
    clearTimeout(slow);
  }
  pause.hidden = true;
}

function countDown() {
  const timer = main.querySelector("time");
  if (paused || !timer) return;
  const leftMs = Number(timer.dataset.leftMs) - (Date.now() - readAt.getTime());
  const seconds = Math.max(Math.ceil(leftMs / 1000), 0);
  timer.textContent = `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
}

pause.addEventListener("click", () => {
  paused = !paused;
  pause.textContent = paused ? "Resume" : "Pause";
  warn(paused ? "Paused." : "Catching up.");
});

if (main.hasAttribute("data-live")) {
  setInterval(countDown, 200);
  follow();
}
