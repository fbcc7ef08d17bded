// Package sim tests the log, publish and horizon logic as a whole. The catalog's
// real state and decisions run against modelled gateways, shards and object store,
// on a virtual clock, with every choice drawn from a seed. It holds only tests.
package sim
