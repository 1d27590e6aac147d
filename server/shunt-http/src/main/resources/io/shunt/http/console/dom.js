// Element construction and number formats. Strings only ever become text nodes, so no data is parsed as markup.

export const getElement = id => document.getElementById(id);

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === 'function') {
      element.addEventListener(name, value);
    } else {
      element.setAttribute(name, value);
    }
  }
  element.append(...children.flat().filter(child => child !== null));
  return element;
}

/** An attribute whose value is a function becomes the listener of that event. Null children are omitted. */
export function createElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);
}

/** Replaces an element's children, and returns the focus to the successor with the same data-key. */
export function replaceContent(id, ...children) {
  const container = getElement(id);
  const focusedKey = container.contains(document.activeElement) ? document.activeElement.dataset.key : undefined;
  container.replaceChildren(...children);
  if (focusedKey !== undefined) {
    container.querySelector(`[data-key="${CSS.escape(focusedKey)}"]`)?.focus({preventScroll: true});
  }
}

/** Unlike the disabled and hidden attributes, this leaves the focus on the button. */
export const setEnabled = (id, isEnabled) => getElement(id).setAttribute('aria-disabled', !isEnabled);

export function addClickListener(id, listener) {
  getElement(id).addEventListener('click', event => event.currentTarget.ariaDisabled !== 'true' && listener());
}

/** A double click submits the form once. */
export function addSubmitListener(id, listener) {
  getElement(id).addEventListener('click', event => event.detail > 1 && event.target.type === 'submit' && event.preventDefault());
  getElement(id).addEventListener('submit', event => {
    event.preventDefault();
    listener();
  });
}

export function createTable(headings, rows) {
  return createElement('table', {},
    createElement('thead', {}, createElement('tr', {}, headings.map(heading => createElement('th', {}, heading)))),
    createElement('tbody', {}, rows));
}

export const createCells = (...contents) => contents.map(content => createElement('td', {}, content));

/** Returns a table row that the mouse or the keyboard can select. */
export function createSelectableRow(key, isSelected, onSelect, ...contents) {
  const keydown = event => event.key === 'Enter' && onSelect();
  return createElement('tr', {tabindex: 0, 'data-key': key, 'aria-selected': isSelected, click: onSelect, keydown}, createCells(...contents));
}

export const createBadge = (kind, text) => createElement('span', {class: `badge ${kind}`}, text);

export const createPlaceholder = text => createElement('p', {class: 'placeholder'}, text);

export const createFailureNotice = error => createElement('p', {class: 'placeholder failure'}, error.message);

export const createGapNotices = gaps => gaps.map(gap => createFailureNotice({
  message: `${gap.coordinator}, from ${gap.from ?? 'the start'} to ${gap.to ?? 'now'}: ${gap.reason}`,
}));

/** Returns the children of a description list, for the [term, value] pairs whose value is not null. */
export function createFacts(pairs) {
  return pairs.filter(([, value]) => value !== null)
    .map(([term, value]) => createElement('div', {}, createElement('dt', {}, term), createElement('dd', {}, value)));
}

export const formatCount = count => Math.round(count).toLocaleString('en');

export const formatNumber = value => value >= 100 ? formatCount(value) : String(Number(value.toPrecision(2)));

export const formatMillis = millis => `${formatNumber(millis)} ms`;

export const formatPercent = share => `${formatNumber(share * 100)}%`;

export const formatTime = epochMillis => new Date(epochMillis).toLocaleTimeString('en-GB');

export const formatDateTime = time => new Date(time).toLocaleString('en-GB', {dateStyle: 'medium', timeStyle: 'short'});

/** Returns the smallest of 1, 2 and 5 times a power of ten that is at least value. */
export function roundUpToStep(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 5, 10].find(factor => power * factor >= value);
}
