// Shows the program's state, and passes the user's wishes on. All words come from words.json.

const $ = id => document.getElementById(id);
const words = await (await fetch('words.json')).json();
const languages = Object.keys(words.language_name);
const moods = {
  connected: 'good', connecting: 'wait', pages_wait: 'wait', little_room: 'wait',
  off: 'plain', gone: 'plain', wiped: 'plain',
};

let state = {state: 'off'};
// What the pasted text holds, or what is wrong with it.
let offer = null;
let failure = null;
let language = navigator.languages.map(tag => tag.split('-')[0]).find(
    tag => languages.includes(tag)) ?? 'en';

const hasEnded = () => state.state === 'gone' || state.state === 'wiped';
const number = value => new Intl.NumberFormat(language, {maximumFractionDigits: 1}).format(value);

function say(key, numbers = {}) {
  return words[key][language].replace(/{(\w+)}/g, (_, name) => number(numbers[name]));
}

// A screen reader would speak a text again if it were set again, and a selection would be lost.
function write(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

function show(conditions) {
  for (const [id, isShown] of Object.entries(conditions)) $(id).hidden = !isShown;
}

function renderOffer() {
  show({flaw: offer?.error, offer: offer?.publisher});
  if (offer?.error) {
    write($('flaw'), `${say(`error_${offer.error}`)} ${offer.detail ?? ''}`);
  } else if (offer) {
    const kind = !state.publisher ? 'first' : state.publisher === offer.publisher ? 'same' : 'other';
    $('offer').dataset.kind = kind;
    write($('offer-words'), say(`offer_${kind}`));
    write($('offer-code'), offer.publisher);
    write($('accept'), say(kind === 'same' ? 'connect' : 'accept'));
    show({'offer-warning': kind !== 'same', replacing: kind === 'other'});
    $('accept').disabled = kind === 'other' && !$('replace').checked;
  }
}

function render() {
  Object.assign(document.documentElement, {lang: language, dir: language === 'fa' ? 'rtl' : 'ltr'});
  for (const each of document.querySelectorAll('[data-words]')) write(each, say(each.dataset.words));
  $('languages').ariaLabel = say('language');
  for (const button of $('languages').children) button.ariaPressed = button.lang === language;

  const runs = !hasEnded() && state.state !== 'off';
  const name = runs && state.cap && state.spent >= state.cap ? 'capped' : state.state;
  $('status').dataset.mood = moods[name] ?? 'bad';
  write($('state'), say(`state_${name}`));
  write($('advice'), say(`advice_${name}`, {wait: state.wait}));
  write($('spent'), say(state.cap ? 'spent_of' : 'spent',
                        {spent: state.spent / 1e6, cap: state.cap / 1e6}));
  write($('paste'), say(state.publisher ? 'paste_another' : 'paste'));
  write($('proxy'), state.proxy ?? '');
  write($('publisher'), state.publisher ?? '');

  const error = hasEnded() ? null : failure ?? (state.has_no_browser ? {error: 'no_browser'} : null);
  write($('error-words'), error ? say(`error_${error.error}`) : '');
  write($('error-detail'), error?.detail ?? '');
  show({
    all: true, status: state.publisher || hasEnded(), connect: state.state === 'off', browse: runs,
    'browse-help': runs, disconnect: runs, error, 'error-detail': error?.detail,
    data: state.publisher, invitation: !hasEnded(), more: !hasEnded(), 'proxy-line': runs,
    'publisher-line': state.publisher,
  });
  renderOffer();
}

// One at a time, so that no earlier answer overtakes a later one.
let lastCall = Promise.resolve();
// A browser cuts its requests when the network changes, so one miss does not show an end.
let misses = 0;
function call(action, body = {}) {
  return lastCall = lastCall.then(async () => {
    if (hasEnded()) return {};
    try {
      const answer = await (await fetch(action, {method: 'POST', body: JSON.stringify(body)})).json();
      state = answer.status;
      misses = 0;
      return answer;
    } catch (error) {
      if (++misses >= 4) state = {state: 'gone'};
      return {error: 'other', detail: String(error)};
    }
  });
}

async function act(action, body) {
  const answer = await call(action, body);
  failure = answer.error ? answer : null;
  render();
  return !failure;
}

async function readText() {
  const kLongest = 8 << 20;
  const text = $('text').value;
  offer = null;
  $('replace').checked = false;
  render();
  if (!text.trim()) return;
  const answer = new Blob([text]).size > kLongest ? {error: 'too_long'} : await call('read', {text});
  if (text === $('text').value) offer = answer;
  render();
}

async function accept() {
  const replaces = $('replace').checked ? state.publisher : null;
  if (await act('connect', {text: $('text').value, publisher: offer.publisher, replaces})) {
    $('text').value = '';
    $('invitation').open = false;
    await readText();
    $('browse').focus();
  }
}

// Persian and Chinese keyboards have digits of their own. A comma may group or divide, so it is
// refused.
function saveCap() {
  const text = $('cap').value.normalize('NFKC').trim().replace('٫', '.').replace(
      /[۰-۹٠-٩]/g, digit => digit.charCodeAt(0) % 16);
  const bytes = Math.round(Number(text) * 1e6);
  if (text === '' || (/^[\d.]+$/.test(text) && bytes > 0 && bytes <= 1e15)) {
    act('choose', {cap: bytes});
  } else {
    failure = {error: 'cap'};
    render();
  }
}

for (const tag of languages) {
  $('languages').append(Object.assign(document.createElement('button'), {
    lang: tag, textContent: words.language_name[tag],
    onclick: () => act('choose', {language: language = tag}),
  }));
}
for (const action of ['connect', 'disconnect', 'browse', 'quit']) $(action).onclick = () => act(action);
$('text').oninput = readText;
$('replace').onchange = render;
$('accept').onclick = accept;
$('save').onclick = saveCap;
$('cap').onkeydown = event => { if (event.key === 'Enter') saveCap(); };
$('wipe').onclick = () => $('wiping').showModal();
$('wipe-no').onclick = () => $('wiping').close();
$('wipe-yes').onclick = () => {
  $('wiping').close();
  act('wipe');
};

const opening = await call('open');
failure = opening.error ? opening : null;
language = languages.includes(state.language) ? state.language : language;
$('cap').value = state.cap ? state.cap / 1e6 : '';
$('text').value = opening.text ?? '';
$('invitation').open = !state.publisher || opening.text;
await readText();
$('text').focus();
while (!hasEnded()) {
  await new Promise(resolve => setTimeout(resolve, 500));
  await call('status');
  render();
}
