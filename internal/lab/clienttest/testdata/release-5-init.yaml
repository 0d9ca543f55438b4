# Lets the first voter of kubernetes.yaml found the store. Create this once, by hand. If a tool
# applied it again after the volumes were lost, an empty store would take the old one's place.
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: data-swapline-0} # the StatefulSet finds it by this name
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 32Gi}
---
apiVersion: batch/v1
kind: Job
metadata: {name: swapline-init}
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: init
          image: registry.invalid/swapline:VERSION # where you pushed it
          env:
            - name: STORE_ID
              valueFrom: {configMapKeyRef: {name: swapline, key: store-id}}
          args: [init, --data-dir=/var/lib/swapline/data, --store-id=$(STORE_ID)]
          resources:
            requests: {cpu: "2", memory: 10Gi} # a voter's, so that the volume is made where one fits
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/swapline}
      volumes:
        - name: data
          persistentVolumeClaim: {claimName: data-swapline-0}
