// Package clienttest runs other people's etcd clients, unchanged, against five
// replicas while one of them swaps its file. Its tests need the build tag
// external, and the programs that .ci/install-tools installs.
package clienttest
