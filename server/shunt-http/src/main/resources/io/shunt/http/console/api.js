// Calls to the HTTP API. The token stays in this tab's session storage and travels only in a header.

import {getElement} from './dom.js';

const TOKEN_KEY = 'shunt-token';
const TIMEOUT_MILLIS = 15_000;

export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;

/** Stores the token, or removes it if it is null, and dispatches "tokenchange" on the window. */
export function setToken(token) {
  if (token === null) {
    sessionStorage.removeItem(TOKEN_KEY);
  } else {
    sessionStorage.setItem(TOKEN_KEY, token);
  }
  dispatchEvent(new Event('tokenchange'));
}

/** Omits the parameters whose value is an empty string, and throws the API's error. */
export async function fetchJson(path, parameters = {}) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value !== ''));
  const response = await fetch(`${path}?${query}`, {
    headers: {Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`},
    signal: AbortSignal.timeout(TIMEOUT_MILLIS),
  });
  const body = await response.json();
  if (response.status === 401) {
    setToken(null);
  }
  if (!response.ok) {
    throw new Error(`${body.error.code}: ${body.error.message}`);
  }
  return body;
}

/** Runs action, and shows its error in the banner or clears the banner. */
export async function reportErrors(action) {
  const banner = getElement('error');
  try {
    await action();
    banner.hidden = true;
  } catch (error) {
    banner.textContent = error.message;
    banner.hidden = false;
  }
}
