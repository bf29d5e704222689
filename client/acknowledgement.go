package client

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// proven returns the acknowledgement in an answer if it shows that the log has accepted a post, and otherwise nil.
// The answer then rests on one keeper's word, as any does that comes without.
func (c *cluster) proven(post *pb.Command, receipt *pb.Receipt, acknowledgement *pb.Acknowledgement) *pb.Acknowledgement {
	if acknowledgement == nil || c.checker().Acknowledgement(post, receipt, acknowledgement) != nil {
		return nil
	}
	return acknowledgement
}
