"""Watches two keys with python-etcd3, and prints what it hears. See rights_test.go."""
import sys

import etcd3

client = etcd3.client(sys.argv[1], int(sys.argv[2]), user="machine", password=sys.argv[3])
client.watcher._credentials = None  # gRPC sends these only under TLS, and the token is in the metadata too


def watch(key):
    def hear(response):
        if isinstance(response, Exception):
            print("error", key, response.details())
        else:
            for event in response.events:
                print("event", key, event.value.decode())

    try:
        client.add_watch_callback(key, hear)
    except Exception as error:
        print("error", key, error)


watch("lost")
watch("kept")
print("watching")
sys.stdin.readline()
watch("lost")
sys.stdin.readline()
