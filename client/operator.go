package client

import (
	"context"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

// operatorLookUps is the part of the operator's service that a relay passes on.
type operatorLookUps interface {
	GetSettings(context.Context, *pb.GetSettingsRequest) (*pb.GetSettingsResponse, error)
	ListAccounts(context.Context, *pb.ListAccountsRequest) (*pb.ListAccountsResponse, error)
}

// operatorService sends to its context's endpoint. Frames do not carry it.
var operatorService = api.NewOperatorServiceClient(boundEndpoint{}, anyEndpoint, serviceOptions)

func (e *endpoint) operator() operatorLookUps {
	if e.passesOn() {
		return e.unary()
	}
	return operatorService
}

// callOperator is callUnary for the operator's calls that only a keeper takes.
func callOperator[Q, R proto.Message](ctx context.Context, c *Client, request Q, method func(context.Context, Q) (R, error)) (R, error) {
	return call(ctx, c, request, 0, func(ctx context.Context, _ *endpoint) (R, error) { return method(ctx, request) })
}

// GetSettings returns the roster, the open epoch and the next epoch's settings, as a quorum has them. Two keepers have given the same.
func (c *Client) GetSettings(ctx context.Context, r *pb.GetSettingsRequest) (*pb.GetSettingsResponse, error) {
	return call(ctx, c, r, 0, c.settingsSender(r))
}

// ConfirmSettings is GetSettings with an empty request.
func (c *Client) ConfirmSettings(ctx context.Context) (*pb.GetSettingsResponse, error) {
	return c.GetSettings(ctx, new(pb.GetSettingsRequest))
}

func (c *Client) settingsSender(r *pb.GetSettingsRequest) func(context.Context, *endpoint) (*pb.GetSettingsResponse, error) {
	return func(ctx context.Context, e *endpoint) (*pb.GetSettingsResponse, error) {
		response, err := e.operator().GetSettings(ctx, dated(ctx, r))
		inForce, held := response.GetRoster(), c.cluster.members.Load().roster
		if err == nil && (protocol.LaterRoster(inForce, held) || protocol.LaterRoster(held, inForce)) {
			// The certificate is in the status, as it would make two keepers' settings differ. Without it the roster stays.
			status, _ := e.unary().GetStatus(ctx, new(pb.GetStatusRequest))
			c.cluster.learn(status.GetRoster())
		}
		c.cluster.noteChanging(union(inForce.GetKeepers(), response.GetNextRoster().GetKeepers()))
		return response, err
	}
}

// Reshare returns one keeper's deal for the next roster. [Client.At] chooses the keeper.
func (c *Client) Reshare(ctx context.Context, r *pb.ReshareRequest) (*pb.ReshareResponse, error) {
	return callOperator(ctx, c, r, operatorService.Reshare)
}

// Prepare gives one keeper the deals for the next roster. [Client.At] chooses the keeper.
func (c *Client) Prepare(ctx context.Context, r *pb.PrepareRequest) (*pb.PrepareResponse, error) {
	return callOperator(ctx, c, r, operatorService.Prepare)
}

// ConfirmTakeover returns one keeper's word that a recovery key's delay has passed. [Client.At] chooses the keeper.
func (c *Client) ConfirmTakeover(ctx context.Context, r *pb.ConfirmTakeoverRequest) (*pb.ConfirmTakeoverResponse, error) {
	return callOperator(ctx, c, r, operatorService.ConfirmTakeover)
}

// GetCertificate returns one keeper's TLS certificate. [Client.At] chooses the keeper.
func (c *Client) GetCertificate(ctx context.Context, r *pb.GetCertificateRequest) (*pb.GetCertificateResponse, error) {
	return callOperator(ctx, c, r, operatorService.GetCertificate)
}

// Renew replaces one keeper's TLS certificate. [Client.At] chooses the keeper.
func (c *Client) Renew(ctx context.Context, r *pb.RenewRequest) (*pb.RenewResponse, error) {
	return callOperator(ctx, c, r, operatorService.Renew)
}

// Vouch passes on the operator's word for one keeper's disk. [Client.At] chooses the keeper.
func (c *Client) Vouch(ctx context.Context, r *pb.VouchRequest) (*pb.VouchResponse, error) {
	return callOperator(ctx, c, r, api.NewAdminServiceClient(boundEndpoint{}, anyEndpoint, serviceOptions).Vouch)
}
