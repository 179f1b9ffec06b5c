# It follows network-policy-rules.sh.
delete_rules
touch /tmp/cleaned
trap exit TERM
while true; do
	sleep 3600 &
	wait
done
