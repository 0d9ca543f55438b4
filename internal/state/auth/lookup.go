package auth

// A replica whose file is behind has a peer look a login up, and then checks the password itself.

import (
	"encoding/json"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/swapline/swapline/internal/storage/backend"
)

// lookUpMark comes before the name.
const lookUpMark = "?"

// LookUp makes the request with which a query does [BeginLogin], for [AttemptIn]. The name is in
// another field than a login's.
func LookUp(login *pb.InternalAuthenticateRequest) *pb.InternalAuthenticateRequest {
	return &pb.InternalAuthenticateRequest{SimpleToken: lookUpMark + login.Name, Password: login.Password}
}

// A lookup is an Attempt between replicas. It takes the place of the reply's token, which is empty if there is no such user.
type lookup struct {
	Answer, Held string
	Hash         []byte
	Known        bool
}

func answerLookUp(r backend.Reader, c Credential, req *pb.InternalAuthenticateRequest, header *pb.ResponseHeader) (*pb.AuthenticateResponse, error) {
	attempt, err := BeginLogin(r, c, req)
	if errors.Is(err, rpctypes.ErrGRPCAuthFailed) {
		return &pb.AuthenticateResponse{Header: header}, nil
	} else if err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(lookup{attempt.Answer, attempt.Held, attempt.hash, attempt.Known()})
	return &pb.AuthenticateResponse{Header: header, Token: string(encoded)}, err
}

// AttemptIn returns what the reply to [LookUp] says of a login. That reply is not for clients.
func AttemptIn(reply *pb.AuthenticateResponse, login *pb.InternalAuthenticateRequest) (Attempt, error) {
	if reply.Token == "" {
		return Attempt{}, rpctypes.ErrGRPCAuthFailed
	}
	var found lookup
	err := json.Unmarshal([]byte(reply.Token), &found)
	return Attempt{Answer: found.Answer, Held: found.Held, hash: found.Hash, password: login.Password, proven: found.Known}, err
}
