// Sign-in, navigation and polling.

import {fetchJson, hasToken, isTransient, reportErrors, showSignOutReason, signIn, signOut} from './api.js';
import {loadAuditTrail} from './audit.js';
import {renderCharts, renderSummary} from './charts.js';
import {addSubmitListener, formatTime, getElement} from './dom.js';
import {renderFleet} from './fleet.js';
import './parcels.js';
import {loadProposals, refreshProposals} from './proposals.js';
import {loadRecalls} from './recalls.js';
import {renderQueries} from './queries.js';
import {loadRules, retryFailedLoads} from './rules.js';
import './statistics.js';
import {markStale, renderWarnings} from './warnings.js';

const POLL_INTERVAL_MILLIS = 1000;
const LOADER_BY_VIEW = {overview: loadOverview, rules: loadRulesIfPermitted, proposals: loadProposals, parcels: null, recalls: loadRecalls, audit: loadAuditTrail};

let isOverviewDenied = false;
let areRulesDenied = false;

/** The view whose last load failed with a transient error, or null. */
let failedViewName = null;

function getViewName() {
  if (!hasToken()) {
    return 'sign-in';
  }
  if (location.hash === '#recalls') {
    return 'recalls';
  }
  if (location.hash === '#parcels' || areRulesDenied) {
    return 'parcels';
  }
  if (['#proposals', '#audit'].includes(location.hash)) {
    return location.hash.slice(1);
  }
  return isOverviewDenied || location.hash === '#rules' ? 'rules' : 'overview';
}

async function loadOverview() {
  try {
    await renderOverview(...await Promise.all([fetchJson('v1/status'), fetchJson('v1/traces')]));
  } catch (error) {
    if (error.code !== 'PERMISSION_DENIED') {
      markStale(error);
      throw error;
    }
    isOverviewDenied = true;
    showView();
  }
}

async function loadRulesIfPermitted() {
  try {
    await loadRules();
  } catch (error) {
    if (error.code !== 'PERMISSION_DENIED' || !isOverviewDenied) {
      throw error;
    }
    areRulesDenied = true;
    showView();
  }
}

async function renderOverview(status, traces) {
  renderWarnings(status);
  getElement('source').textContent = `${status.coordinator} · ${formatTime(status.collected_at_millis)}`;
  renderSummary(status);
  renderCharts(status);
  renderFleet(status);
  await renderQueries(traces.queries);
}

function showView() {
  const viewName = getViewName();
  for (const name of ['sign-in', ...Object.keys(LOADER_BY_VIEW)]) {
    getElement(name).hidden = name !== viewName;
  }
  getElement('navigation').hidden = getElement('sign-out').hidden = !hasToken();
  getElement('source').hidden = viewName !== 'overview';
  for (const link of getElement('navigation').children) {
    link.setAttribute('aria-current', link.hash === `#${viewName}`);
    link.hidden = (isOverviewDenied && link.hash === '#overview') || (areRulesDenied && ['#rules', '#proposals', '#audit'].includes(link.hash));
  }
  if (document.activeElement.offsetParent === null) {
    document.querySelector(hasToken() ? 'nav [aria-current="true"]' : '#token').focus();
  }
  if (LOADER_BY_VIEW[viewName]) {
    loadView(viewName);
  }
}

function loadView(viewName) {
  failedViewName = null;
  return reportErrors(() => LOADER_BY_VIEW[viewName]().catch(error => {
    failedViewName = isTransient(error) ? viewName : null;
    throw error;
  }));
}

async function pollView() {
  const viewName = document.hidden ? null : getViewName();
  if (viewName === 'rules') {
    await retryFailedLoads();
  } else if (['overview', 'recalls'].includes(viewName) || (viewName !== null && viewName === failedViewName)) {
    await loadView(viewName);
  } else if (viewName === 'proposals') {
    // A success must not clear the banner, which can show a refusal.
    await refreshProposals().catch(error => isTransient(error) && loadView(viewName));
  }
  setTimeout(pollView, POLL_INTERVAL_MILLIS);
}

addSubmitListener('sign-in', () => {
  signIn(getElement('token').value.trim());
  getElement('sign-in').reset();
  showView();
});
getElement('sign-out').addEventListener('click', () => signOut());
addEventListener('hashchange', showView);
// The browser's Back button can restore a page that an earlier token filled.
addEventListener('pageshow', event => event.persisted && location.reload());
showSignOutReason();
showView();
setTimeout(pollView, POLL_INTERVAL_MILLIS);
