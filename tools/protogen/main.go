// Protogen generates the messages, stubs and gateway routes of the Lock and Election
// services. Their definitions are in etcd's server module, which the product does not import.
//
//	go run -C tools ./protogen
package main

import (
	"bytes"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"

	"go.etcd.io/etcd/api/v3/authpb"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/versionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/pluginpb"
)

const module = "github.com/swapline/swapline"

// registeredAs maps the paths by which etcd's definitions import each other to those under which Go registers them.
var registeredAs = map[string]protoreflect.FileDescriptor{
	"etcd/api/etcdserverpb/rpc.proto":  etcdserverpb.File_rpc_proto,
	"etcd/api/mvccpb/kv.proto":         mvccpb.File_kv_proto,
	"etcd/api/authpb/auth.proto":       authpb.File_auth_proto,
	"etcd/api/versionpb/version.proto": versionpb.File_version_proto,
}

var plugins = []string{
	"google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12",
	"google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.5.1",
	"github.com/grpc-ecosystem/grpc-gateway/v2/protoc-gen-grpc-gateway@v2.29.0",
}

func main() {
	for _, message := range []proto.Message{&v3lockpb.LockRequest{}, &v3electionpb.CampaignRequest{}} {
		for _, plugin := range plugins {
			if err := generate(plugin, message.ProtoReflect().Descriptor().ParentFile()); err != nil {
				log.Fatalf("%s: %v", plugin, err)
			}
		}
	}
}

func generate(plugin string, file protoreflect.FileDescriptor) error {
	request := &pluginpb.CodeGeneratorRequest{
		FileToGenerate: []string{file.Path()},
		Parameter:      proto.String(fmt.Sprintf("module=%s,M%s=%[1]s/internal/api/%[3]s", module, file.Path(), file.Package())),
	}
	addWithImports(request, file, map[string]bool{})
	input, err := proto.Marshal(request)
	if err != nil {
		return err
	}
	command := exec.Command("go", "run", plugin)
	command.Stdin, command.Stderr = bytes.NewReader(input), os.Stderr
	output, err := command.Output()
	if err != nil {
		return err
	}
	var response pluginpb.CodeGeneratorResponse
	if err := proto.Unmarshal(output, &response); err != nil {
		return err
	}
	if response.Error != nil {
		return fmt.Errorf("%s", response.GetError())
	}
	for _, generated := range response.File {
		path := filepath.Join("..", generated.GetName())
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			return err
		}
		if err := os.WriteFile(path, []byte(generated.GetContent()), 0o644); err != nil {
			return err
		}
	}
	return nil
}

// addWithImports adds a file after all that it imports, which is the order that plugins need.
func addWithImports(request *pluginpb.CodeGeneratorRequest, file protoreflect.FileDescriptor, added map[string]bool) {
	path := file.Path()
	if added[path] {
		return
	}
	added[path] = true
	if registered := registeredAs[path]; registered != nil {
		file = registered
	}
	for i := range file.Imports().Len() {
		addWithImports(request, file.Imports().Get(i), added)
	}
	definition := protodesc.ToFileDescriptorProto(file)
	definition.Name = &path
	request.ProtoFile = append(request.ProtoFile, definition)
}
