// Package wire holds the messages that Spur's processes exchange and store.
// The .proto files are the source; CONTRIBUTING.md says how to regenerate the rest.
package wire

//go:generate protoc --go_out=. --go_opt=paths=source_relative --go-grpc_out=. --go-grpc_opt=paths=source_relative --go-vtproto_out=. --go-vtproto_opt=paths=source_relative,features=marshal+unmarshal+size log.proto sync.proto permissions.proto watch.proto search.proto cluster.proto repair.proto witness.proto feeder.proto ranges.proto notes.proto pack.proto
