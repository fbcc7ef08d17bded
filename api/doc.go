// Package api holds the JSON types of Spur's HTTP API, shared by the server and its clients.
//
// Encode writes every list and map that isn't optional as [] or {}, never as null,
// so a caller in any language can iterate over it without a check.
package api
