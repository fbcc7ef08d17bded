// The server writes dialects.js: see dialects.go.

/** For each language that has dialects, all the languages that lang: finds for it. */
export const dialects: Map<string, string[]>;
