// What the user has selected or typed. It is kept in the URL, so it survives a reload.

import { getElement } from "./elements.js";

const parameters = new URLSearchParams(location.hash.slice(1));

export const getViewParameter = (name) => parameters.get(name);

export function setViewParameter(name, value) {
  if (value) parameters.set(name, value);
  else parameters.delete(name);
  history.replaceState(null, "", `#${parameters}`);
}

// Returns a function that reads the input or select element `id`.
export function bindControl(id, render) {
  const control = getElement(id);
  control.value = parameters.get(id) ?? control.value;
  if (control.selectedIndex === -1) control.selectedIndex = 0;
  control.addEventListener("input", () => {
    setViewParameter(id, control.value);
    render();
  });
  return () => control.value;
}

// A click in `container` on an element with `data-NAME` toggles the parameter `name`.
export function bindSelection(container, name, render) {
  container.addEventListener("click", ({ target }) => {
    const value = target.closest(`[data-${name}]`)?.dataset[name];
    const isSelectingText = !target.closest("button") && !getSelection().isCollapsed;
    if (value === undefined || isSelectingText) return;
    setViewParameter(name, value === parameters.get(name) ? null : value);
    render();
  });
}
