// Requests to `stormmesh watch`. Every error's message says what happened and what to do.

/** Short enough that a stopped server shows within 15 s. */
const READ_TIMEOUT_S = 10;
/** Longer than the server's wait of 15 s for each of up to three historians, so that its explanation arrives. */
const WRITE_TIMEOUT_S = 60;
/** A balancing proxy has passed an order to another server than the one whose clock it has. */
const MISDIRECTED_STATUS = 421;
/** A proxy has had no answer from the server. */
const GATEWAY_STATUSES = [502, 504];
/** A browser repeats a request whose connection fails, and another server may then give one of these. */
const OTHER_SERVER_STATUSES = [401, MISDIRECTED_STATUS, 429, 503];
const MAX_ATTEMPT_COUNT = 20;
const CONNECTION_ADVICE = "Check the network, and that stormmesh watch is running.";

/** The server has understood a request, and refused it. */
export class RefusalError extends Error {}

/** The request has no valid login. */
export class LoginError extends Error {}

async function sendRequest<Result>(
  path: string,
  options: RequestInit,
  timeoutS: number,
  advice: string,
): Promise<Result> {
  const signal = AbortSignal.timeout(1000 * timeoutS);
  let response: Response;
  let text: string;
  try {
    let attemptCount = 0;
    do {
      response = await fetch(path, { ...options, signal });
      text = await response.text();
    } while (response.status === MISDIRECTED_STATUS && ++attemptCount < MAX_ATTEMPT_COUNT);
  } catch {
    const cause = signal.aborted ? `did not answer within ${timeoutS} s` : "cannot be reached";
    throw new Error(`The dashboard's server ${cause}. ${advice}`);
  }
  if (!response.ok) {
    if (response.status >= 500 && (GATEWAY_STATUSES.includes(response.status) || /^\s*(<|$)/.test(text))) {
      throw new Error(
        `The dashboard's server cannot be reached: a proxy answered with status ${response.status}. ${advice}`,
      );
    }
    if (path === "api/orders" && OTHER_SERVER_STATUSES.includes(response.status)) {
      throw new Error(
        `Not confirmed: ${text.replace(/^(order )?refused: /, "").trim()}. ` +
          "If a server has just failed, it may or may not have stored this, so check the list of orders.",
      );
    }
    const message = `${text.charAt(0).toUpperCase()}${text.slice(1).trim()}.`;
    if (response.status === 401) {
      throw new LoginError(message);
    }
    throw response.status === 400 ? new RefusalError(message) : new Error(message);
  }
  return JSON.parse(text) as Result;
}

export function fetchJson<Result>(path: string): Promise<Result> {
  return sendRequest(path, {}, READ_TIMEOUT_S, CONNECTION_ADVICE);
}

/** Without `operatorKey` the browser sends its own login. */
export function postJson<Result>(path: string, body: object, operatorKey = ""): Promise<Result> {
  const headers = {
    // A header cannot hold every character that can be typed.
    ...(operatorKey && { Authorization: `Bearer ${encodeURIComponent(operatorKey)}` }),
    "Content-Type": "application/json",
  };
  return sendRequest(
    path,
    { method: "POST", headers, body: JSON.stringify(body) },
    WRITE_TIMEOUT_S,
    ["api/orders", "api/alarms"].includes(path)
      ? "It may or may not have stored this, so do not rely on it. " +
          "Check that stormmesh watch is running, and send it again unless the page then lists it."
      : CONNECTION_ADVICE,
  );
}

export function getErrorMessage(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}
