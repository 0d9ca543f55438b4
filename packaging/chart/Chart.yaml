apiVersion: v2
name: swapline
description: A replicated key-value store that speaks etcd's v3 API
version: 6.0.0
kubeVersion: ">=1.30.0-0" # for minDomains
