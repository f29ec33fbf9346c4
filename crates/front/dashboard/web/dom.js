// Builds and updates elements. Strings only ever become text nodes, so nobody's name can become markup.

const SVG = "http://www.w3.org/2000/svg";

/** @typedef {Record<string, string | number | boolean | null | undefined | (() => void)>} Attributes */

/**
 * An element, such as `h("a.chip.bad", { href }, "text")`.
 * @param {string} selector
 * @param {Attributes | null} [attributes]
 * @param {Child[]} children
 */
export function h(selector, attributes, ...children) {
  const [tag, ...classes] = selector.split(".");
  const isDrawing = tag === "svg" || tag === "path";
  const element = /** @type {HTMLElement} */ (
    isDrawing ? document.createElementNS(SVG, tag) : document.createElement(tag || "div")
  );
  element.classList.add(...classes.filter(Boolean));
  for (const [name, value] of Object.entries(attributes ?? {})) {
    if (typeof value === "function") element.onclick = value;
    else if (value != null && value !== false) setAttribute(element, name, value === true ? "" : `${value}`);
  }
  element.append(...nodes(children));
  return element;
}

/** @param {string} id */
export function byId(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * Makes `parent` hold `children`, changing only what differs. Focus, selection and a click in progress all
 * survive the redraw of each second. An element with a `data-key` only ever stands for that key, so a button
 * that has the focus keeps its meaning when rows come and go.
 * @param {Element} parent
 * @param {Child[]} children
 */
export function patch(parent, ...children) {
  const [wanted, focused] = [nodes(children), document.activeElement];
  const keys = new Set(wanted.map(keyOf));
  const kept = /** @type {Map<string | null, ChildNode[]>} */ (new Map());
  for (const old of [...parent.childNodes]) {
    if (!keys.has(keyOf(old))) old.remove();
    else kept.get(keyOf(old))?.push(old) ?? kept.set(keyOf(old), [old]);
  }
  wanted.forEach((node, index) => {
    const old = kept.get(keyOf(node))?.shift();
    if (old?.nodeName !== node.nodeName) old?.remove();
    else if (old instanceof Element)
      imitate(/** @type {HTMLElement} */ (old), /** @type {HTMLElement} */ (node));
    else if (old.nodeValue !== node.nodeValue) old.nodeValue = node.nodeValue;
    const [placed, there] = [old?.parentNode ? old : node, parent.childNodes[index]];
    if (placed !== there) parent.insertBefore(placed, there ?? null);
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild?.remove();
  // An element loses the focus when it is moved.
  if (focused instanceof HTMLElement && focused !== document.activeElement && parent.contains(focused))
    focused.focus({ preventScroll: true });
}

/** @param {Node} node */
function keyOf(node) {
  return node instanceof Element ? node.getAttribute("data-key") : null;
}

/** @param {HTMLElement} old @param {HTMLElement} model */
function imitate(old, model) {
  for (const name of old.getAttributeNames()) if (!model.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of model.attributes)
    if (old.getAttribute(name) !== value) setAttribute(old, name, value);
  old.onclick = model.onclick;
  patch(old, [...model.childNodes]);
}

/** @param {HTMLElement} element @param {string} name @param {string} value */
function setAttribute(element, name, value) {
  // The content security policy refuses the attribute, but not the object model.
  if (name === "style") element.style.cssText = value;
  else element.setAttribute(name, value);
}

/** @param {Child[]} children @returns {Node[]} */
function nodes(children) {
  return children.flatMap((child) => {
    if (Array.isArray(child)) return nodes(child);
    if (child == null || child === false) return [];
    return child instanceof Node ? child : document.createTextNode(`${child}`);
  });
}
