// Calls to the HTTP API. The token stays in this tab's session storage and travels only in a header.

import {getElement} from './dom.js';

const TOKEN_KEY = 'shunt-token';
const SIGN_OUT_REASON_KEY = 'shunt-sign-out-reason';
const TIMEOUT_MILLIS = 15_000;

/** Exceeds the API's longest deadline. */
export const LONG_TIMEOUT_MILLIS = 65_000;

export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;

export function signIn(token) {
  if (/^[ -~]+$/.test(token)) {
    sessionStorage.setItem(TOKEN_KEY, token);
  } else {
    showError('This token is wrong: it has a character that no token has, such as a curly quote.');
  }
}

/** Reloads the page, which discards the data and the running requests of the token. */
export function signOut(reason = '') {
  sessionStorage.removeItem(TOKEN_KEY);
  sessionStorage.setItem(SIGN_OUT_REASON_KEY, reason);
  // The page stays on display for as long as the server does not answer the reload.
  document.documentElement.hidden = true;
  location.reload();
}

/** Shows, once, why the previous page signed out. */
export function showSignOutReason() {
  showError(sessionStorage.getItem(SIGN_OUT_REASON_KEY));
  sessionStorage.removeItem(SIGN_OUT_REASON_KEY);
}

function showError(message) {
  getElement('error').textContent = message;
  getElement('error').hidden = !message;
}

/** Omits the parameters whose value is an empty string, and throws the API's error. */
export function fetchJson(path, parameters = {}, timeoutMillis = TIMEOUT_MILLIS) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value !== ''));
  return sendRequest(`${path}?${query}`, {}, timeoutMillis);
}

export const postJson = (path, body) => sendRequest(path, {method: 'POST', body: JSON.stringify(body)}, LONG_TIMEOUT_MILLIS);

export const deleteJson = path => sendRequest(path, {method: 'DELETE'}, LONG_TIMEOUT_MILLIS);

async function sendRequest(url, options, timeoutMillis) {
  const response = await fetch(url, {
    ...options,
    headers: {Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`},
    signal: AbortSignal.timeout(timeoutMillis),
  }).catch(error => {
    throw new Error(`The coordinator does not answer: ${error.message}`);
  });
  const body = await response.json();
  if (!response.ok) {
    const message = `${body.error.code}: ${body.error.message}`;
    if (response.status === 401 && hasToken()) {
      signOut(message);
    }
    throw Object.assign(new Error(message), {code: body.error.code, status: response.status});
  }
  return body;
}

/** Returns whether the request that threw error may succeed if it is repeated. */
export const isTransient = error => error.status === undefined || error.status >= 429;

/** Runs action, and shows its error in the banner or clears the banner. */
export async function reportErrors(action) {
  try {
    await action();
    showError('');
  } catch (error) {
    showError(error.message);
  }
}
