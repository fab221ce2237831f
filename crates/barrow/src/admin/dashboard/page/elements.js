// Creates and updates elements. Names reach the page only as text nodes and attribute values.

export const getElement = (id) => document.getElementById(id);

// `style` goes through the CSS object model, because the content security policy forbids the attribute.
function setAttribute(element, name, value) {
  if (name === "style") element.style.cssText = value;
  else element.setAttribute(name, value);
}

// Skips the attributes and children that are `null` or `undefined`.
export function createElement(tag, attributes, ...children) {
  const element = tag.startsWith("svg:") ?
    document.createElementNS("http://www.w3.org/2000/svg", tag.slice(4)) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (value != null) setAttribute(element, name, value);
  }
  element.append(...children.filter((child) => child != null));
  return element;
}

export const createBadge = (text, condition) =>
  createElement("span", { class: "badge", "data-condition": condition }, text);

function updateNode(node, expected) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== expected.data) node.data = expected.data;
  } else if (!node.isEqualNode(expected)) {
    for (const name of node.getAttributeNames()) {
      if (!expected.hasAttribute(name)) node.removeAttribute(name);
    }
    for (const { name, value } of expected.attributes) {
      if (node.getAttribute(name) !== value) setAttribute(node, name, value);
    }
    updateChildren(node, [...expected.childNodes]);
  }
}

// Makes the children of `parent` equal to `expectedChildren`. It reuses those with the same
// `data-key`, or else the same index, so that selected text, focus and scrolling stay.
export function updateChildren(parent, expectedChildren) {
  const getKey = (node, index) => `${node.nodeName} ${node.dataset?.key ?? index}`;
  const unused = new Map([...parent.childNodes].map((node, index) => [getKey(node, index), node]));
  const children = expectedChildren.map((expected, index) => {
    const node = unused.get(getKey(expected, index));
    if (!node) return expected;
    unused.delete(getKey(expected, index));
    updateNode(node, expected);
    return node;
  });
  const retained = new Set(children);
  [...parent.childNodes].filter((node) => !retained.has(node)).forEach((node) => node.remove());

  // Moving a node clears its selection and focus, so the others move around that one.
  const isPinned = (node) => node.contains(getSelection().anchorNode) || node.contains(document.activeElement);
  let next = parent.firstChild;
  for (const node of children) {
    if (node !== next && node.parentNode === parent && isPinned(node)) {
      while (next !== node) parent.append((next = next.nextSibling).previousSibling);
    }
    if (node === next) next = node.nextSibling;
    else parent.insertBefore(node, next);
  }
}

export const setText = (id, text) => updateChildren(getElement(id), text ? [new Text(text)] : []);
