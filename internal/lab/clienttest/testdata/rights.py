"""Watches two keys with python-etcd3, and prints what it hears. See rights_test.go."""
import sys

import etcd3

client = etcd3.client(sys.argv[1], int(sys.argv[2]), user="machine", password=sys.argv[3])
client.watcher._credentials = None  # gRPC sends these only under TLS, and the token is in the metadata too


def say(*words):
    """Writes a line in one piece. print writes each word apart, and callbacks run on another thread."""
    sys.stdout.write(" ".join(map(str, words)) + "\n")


def watch(key):
    def hear(response):
        if isinstance(response, Exception):
            say("error", key, response.details())
        else:
            for event in response.events:
                say("event", key, event.value.decode())

    try:
        client.add_watch_callback(key, hear)
    except Exception as error:
        say("error", key, error)


watch("lost")
watch("kept")
say("watching")
sys.stdin.readline()
watch("lost")
sys.stdin.readline()
