const REQUEST_TIMEOUT_MS = 15_000;

/** Throws an Error with the server's message unless the request succeeds. */
export async function fetchJson<Result>(path: string, options: RequestInit = {}): Promise<Result> {
  const response = await fetch(path, { ...options, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) {
    throw new Error(await response.text());
  }
  return (await response.json()) as Result;
}

export function getErrorMessage(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}
