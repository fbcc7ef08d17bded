// Package damage spoils random bytes of a real cluster's caches and object store, while the checker's
// load, checkpoints and garbage collection run. Its test needs Linux.
//
// It always leaves one good copy of everything, so it accepts no wrong answer, no leak, no loss and no
// repository withheld as damaged. docs/promises.md describes a round, and how to run many.
package damage
