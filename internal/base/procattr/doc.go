// Package procattr says how a child process is tied to its parent on each system.
package procattr
