package agree

import (
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// A keeper ends a page of figures or orders early if its reads take long, so sound keepers give pages of different lengths.

// isStartOf reports whether a page is another that has ended early.
func isStartOf[T any](page, other T) bool {
	switch short := any(page).(type) {
	case *pb.ListFiguresResponse:
		return proto.Equal(short, &pb.ListFiguresResponse{Figures: asMany(any(other).(*pb.ListFiguresResponse).GetFigures(), short.GetFigures())})
	case *pb.StreamFactsResponse:
		return proto.Equal(short, &pb.StreamFactsResponse{Facts: asMany(any(other).(*pb.StreamFactsResponse).GetFacts(), short.GetFacts())})
	case *pb.ListOrdersResponse:
		long := any(other).(*pb.ListOrdersResponse)
		end := placeOf(short.GetNextPageToken())
		if further := placeOf(long.GetNextPageToken()); end < further && end%placesAnEpoch == 0 {
			isLater := func(o *pb.OrderSummary) bool { return o.GetEpoch() >= end/placesAnEpoch }
			return proto.Equal(short, &pb.ListOrdersResponse{
				Orders: slices.DeleteFunc(slices.Clone(long.GetOrders()), isLater), NextPageToken: short.GetNextPageToken(),
			})
		}
	}
	return false
}

// asMany returns the first items of a list, as many as another has.
func asMany[T any](list, as []T) []T { return list[:min(len(list), len(as))] }

const placesAnEpoch = 1 << 32

// placeOf numbers the tokens that end pages of orders, by epoch and index. A malformed one comes first, and the end of a list last.
func placeOf(token string) uint64 {
	const form = "%d.%d"
	if token == "" {
		return math.MaxUint64
	}
	var epoch, index uint32
	if _, err := fmt.Sscanf(token, form, &epoch, &index); err != nil || token != fmt.Sprintf(form, epoch, index) {
		return 0
	}
	return uint64(epoch)*placesAnEpoch + uint64(index)
}

// Advances reports whether a page of orders ends after the place at which it was to begin.
func Advances(r *pb.ListOrdersRequest, page *pb.ListOrdersResponse) bool {
	from := placeOf(r.GetPageToken())
	end := placeOf(page.GetNextPageToken())
	return end > max(r.GetFirstEpoch(), 1)*placesAnEpoch && (r.GetPageToken() == "" || end > from)
}
