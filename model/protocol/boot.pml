/*
 * The boot round: member 0 boots once, from its newest disk or from any earlier image. Its previous boot is
 * reclaimed like a destroyed member, and the host inherits from it. journal/boot-round.md has the results.
 */

#define BOOTING 0
#define IS_UNCONFIRMED(host) ((host) == BOOTING && boot_phase == UNCONFIRMED)
#define IS_FROM_EARLIER_BOOT(record) \
  (IS_ENFORCED(refuse_earlier_boot) && GRANTOR(record) == BOOTING && member_boot_epoch != 0 && \
   SELF.epoch >= member_boot_epoch && GRANTOR_EPOCH(record) < member_boot_epoch)

/* The phases of the boot. */
#define RUNNING 0
#define IMAGED 1
#define UNCONFIRMED 2
#define CONFIRMED 3

byte boot_phase;
Host image;
byte image_addresses;   /* The addresses that the image has adopted. */
bit has_answered_after_boot;
byte member_boot_epoch; /* The epoch that records the boot's token, or 0. */
Row earlier_boot;       /* The interval of the previous boot. */
byte confirming_epoch;  /* The epoch that takes the previous boot's ranges over, or 0. */
short confirming_checkpoint[ADDRESS_COUNT];

/* A field that stands for messages in flight is not restored. */
#define copy_disk(destination, source) \
  destination.ring[0] = source.ring[0]; destination.ring[LAST_ADDRESS] = source.ring[LAST_ADDRESS]; \
  destination.answered_addresses = source.answered_addresses; \
  destination.unanswered_addresses = source.unanswered_addresses; \
  destination.epoch = source.epoch; destination.eligible_epoch = source.eligible_epoch; \
  destination.is_export_pending = source.is_export_pending

hidden Host empty_disk;

inline take_image() {
  boot_phase = IMAGED;
  copy_disk(image, hosts[BOOTING]);
  for (address : 0 .. LAST_ADDRESS) { WHEN(CONTAINS(holders[address], BOOTING)) ADD(image_addresses, address) END_WHEN }
  skip
}

inline boot_from_image() {
  boot_phase = UNCONFIRMED;
  copy_disk(hosts[BOOTING], image);
  copy_disk(image, empty_disk);
  for (address : 0 .. LAST_ADDRESS) { REMOVE(holders[address], BOOTING) }
  skip
}

inline confirm_boot() {
  report_event(boot_confirmed);
  boot_phase = CONFIRMED;
  for (address : 0 .. LAST_ADDRESS) {
    WHEN(IS_ENFORCED(merge_boot_checkpoint)) RAISE(SELF.ring[address], confirming_checkpoint[address]) END_WHEN;
    WHEN(CONTAINS(image_addresses, address) && NAMES(SELF.ring[address], BOOTING)) ADD(holders[address], BOOTING) END_WHEN;
    confirming_checkpoint[address] = 0
  }
  image_addresses = 0
}

/* It precedes compute_table, which replaces the row's interval. */
inline record_member_boot() {
  WHEN(has_answered_after_boot && member_boot_epoch == 0)
    member_boot_epoch = newest + 1;
    earlier_boot.last_answered = rows[BOOTING].last_answered;
    earlier_boot.last_eligible = MAX(rows[BOOTING].last_eligible, (IS_ENFORCED(boot_covers_admission) -> newest : 0))
  END_WHEN;
  has_answered_after_boot = false
}

/* Two members have no chain of links, so the direct ones suffice. */
#define BLOCKS_BOOT(host) \
  (IS_ENFORCED(boot_awaits_blockers) && CONTAINS(NEXT.members & ~NEXT.active_members, host) && \
   rows[host].last_answered <= earlier_boot.last_eligible && earlier_boot.last_answered <= rows[host].last_eligible)

inline decide_member_boot() {
  WHEN(confirming_epoch == 0 && member_boot_epoch != 0 && (member_boot_epoch <= newest || !IS_ENFORCED(second_boot_round)) &&
       CONTAINS(NEXT.active_members, BOOTING) && !BLOCKS_BOOT(1))
    confirming_epoch = newest + 1
  END_WHEN
}

inline take_over_for_boot() {
  WHEN(confirming_epoch == newest + 1)
    WHEN(NAMES(written, BOOTING) && IS_ENFORCED(boot_takeover))
      NEXT.records[address] = RECORD(FIRST_VERSION(NEXT.generation), BOOTING, NO_GRANTOR, 0)
    END_WHEN;
    confirming_checkpoint[address] = MAX(written, NEXT.records[address])
  END_WHEN
}
