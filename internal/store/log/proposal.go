package log

import (
	"bytes"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// ProposedBy returns the entries that these transactions tried to append, whether or not each did.
func ProposedBy(txns []*pb.TxnRequest) (entries []Entry, _ error) {
	for _, txn := range txns {
		for _, op := range txn.GetSuccess() {
			put := op.GetRequestPut()
			if !bytes.HasPrefix(put.GetKey(), []byte(entryPrefix)) {
				continue
			}
			entry, err := decodeEntry(&mvccpb.KeyValue{Key: put.Key, Value: put.Value})
			if err != nil {
				return nil, err
			}
			entries = append(entries, entry)
		}
	}
	return entries, nil
}
