# Three voters, without TLS. docs/operate/install.md has the steps, under "On Kubernetes".
apiVersion: v1
kind: Service
metadata: {name: swapline-peers}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # none is ready until they have found each other
  selector: {app.kubernetes.io/name: swapline}
  ports:
    - {name: client, port: 2379}
    - {name: peer, port: 2380}
---
apiVersion: v1
kind: Service
metadata: {name: swapline}
spec:
  selector: {app.kubernetes.io/name: swapline}
  ports:
    - {name: client, port: 2379}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: swapline}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: swapline}
---
# Whoever reaches the peer port can act as a member.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: {name: swapline}
spec:
  podSelector:
    matchLabels: {app.kubernetes.io/name: swapline}
  ingress:
    - ports: [{port: peer}]
      from:
        - podSelector:
            matchLabels: {app.kubernetes.io/name: swapline}
    - ports: [{port: client}]
      from: [{podSelector: {}}] # this namespace
    - ports: [{port: metrics}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: swapline}
spec:
  serviceName: swapline-peers
  replicas: 3 # as in --initial-cluster
  minReadySeconds: 6 # npm's etcd3 shuns an endpoint for 5 s after it was down
  podManagementPolicy: Parallel # founders wait for each other
  selector:
    matchLabels: {app.kubernetes.io/name: swapline}
  template:
    metadata:
      labels: {app.kubernetes.io/name: swapline}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false # their SWAPLINE_* variables would be read as settings
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: swapline}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: swapline}
      containers:
        - name: swapline
          image: registry.invalid/swapline:VERSION # where you pushed it
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - name: STORE_ID
              valueFrom: {configMapKeyRef: {name: swapline, key: store-id}}
            - {name: DOMAIN, value: "swapline-peers.$(NAMESPACE).svc"}
          args:
            - serve
            - --name=$(POD)
            - --data-dir=/var/lib/swapline/data
            - --counter-dir=/var/lib/counter
            - --store-id=$(STORE_ID) # so empty volumes found no store
            - --listen-client-urls=http://0.0.0.0:2379
            - --listen-peer-urls=http://0.0.0.0:2380
            - --listen-metrics-urls=http://0.0.0.0:2381
            - --advertise-client-urls=http://$(POD).$(DOMAIN):2379
            - --initial-cluster=swapline-0=http://swapline-0.$(DOMAIN):2380,swapline-1=http://swapline-1.$(DOMAIN):2380,swapline-2=http://swapline-2.$(DOMAIN):2380
            - --quota-backend-bytes=8589934592 # the volume holds three times this, plus 3 GiB
            - --auto-compaction-retention=1h
            - --log-format=json
          ports:
            - {name: client, containerPort: 2379}
            - {name: peer, containerPort: 2380}
            - {name: metrics, containerPort: 2381}
          startupProbe: # an upgrade may convert the file before the ports open
            httpGet: {path: /livez, port: metrics}
            periodSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: {path: /livez, port: metrics}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests: {cpu: "2", memory: 10Gi} # the file, and some to spare
            limits: {memory: 10Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/swapline}
            - {name: counter, mountPath: /var/lib/counter}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 32Gi}
    # The counter exposes a data volume that was reverted. Keep this one out of snapshots and restores.
    - metadata: {name: counter}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 1Gi}
