/* The lease protocol (P4), for spin. docs/mesh.md explains the rules and what this model leaves out.
 *
 * One tick is 60 s, a grant's lifetime, and every timer counts down. Within a tick, frames are lost,
 * repeated and delivered in any order; at the tick they expire. A site that takes no step is paused.
 * The macros and inlines mirror the functions of the same names in src/core/controller/mesh, and
 * tests/mesh/model_test.cpp replays the model's runs on that code.
 *
 * A relay that re-issues a grant in the last instant of its lifetime starts a lifetime that fills the next
 * tick. So under REISSUE every relay may grant once more, in the tick after its own grant has expired.
 *
 * A site with a gate and branches is the root of an island while it has no lease. It goes on granting, and it
 * rejoins by accepting a grant. Frames can be lost for any number of ticks, so that needs no step of its own.
 *
 * Flows are 0 to 2, a waiver lasts 240 s, and clocks do not drift. No configuration has every fault on the
 * largest tree, and the one with two re-issues has no waivers.
 *
 * TOPOLOGY chooses the tree. MUTANT breaks one rule, and must then break an assertion. */

#define LOAN 2 /* 60 s of grant, and 60 s to decide and to close. */

#define SIBLINGS 1 /* owner(gate, gate) */
#define RELAY 2    /* owner(relay(gate, gate)) */
#define COUSINS 3  /* owner(gate, relay(gate)) */
#define CASCADE 4  /* owner(gate and owner(gate)) */
#define CHAIN 5    /* owner(relay(gate)) */
#define LONG_CHAIN 6 /* owner(relay(relay(gate))) */
#define ISLAND 7     /* owner(gate, gate and owner(gate)) */

/* A branch number of 0 means none. MIDDLE is the grantor next to the root. */
#if TOPOLOGY == SIBLINGS
#define SITES 3
#define parent(i) 0
#define share(i) ((i) == 0 -> 2 : 1)
#define is_relay(i) false
#define first_branch(i) ((i) == 0 -> 1 : 0)
#define second_branch(i) ((i) == 0 -> 2 : 0)
#elif TOPOLOGY == RELAY
#define SITES 4
#define parent(i) ((i) == 1 -> 0 : 1)
#define share(i) ((i) <= 1 -> 2 : 1)
#define is_relay(i) ((i) == 1)
#define first_branch(i) ((i) <= 1 -> (i) + 1 : 0)
#define second_branch(i) ((i) == 1 -> 3 : 0)
#define MIDDLE 1
#elif TOPOLOGY == COUSINS || TOPOLOGY == ISLAND
#define SITES 4
#define parent(i) ((i) == 3 -> 2 : 0)
#define share(i) ((i) == 0 -> 2 : 1)
#define is_relay(i) (TOPOLOGY == COUSINS && (i) == 2)
#define first_branch(i) ((i) % 2 == 0 -> (i) + 1 : 0)
#define second_branch(i) ((i) == 0 -> 2 : 0)
#define MIDDLE 2
#elif TOPOLOGY == LONG_CHAIN
#define SITES 4
#define parent(i) ((i) - 1)
#define share(i) 1
#define is_relay(i) ((i) == 1 || (i) == 2)
#define first_branch(i) ((i) <= 2 -> (i) + 1 : 0)
#define second_branch(i) 0
#define MIDDLE 1
#else
#define SITES 3
#define parent(i) ((i) - 1)
#define share(i) 1
#define is_relay(i) (TOPOLOGY == CHAIN && (i) == 1)
#define first_branch(i) ((i) <= 1 -> (i) + 1 : 0)
#define second_branch(i) 0
#define MIDDLE 1
#endif

#ifndef WAIVER
#define WAIVER (6 + 2 * count_reissues(0)) /* 360 s, and 120 s for each re-issue. An exhaustive search shortens it. */
#endif
#ifndef CAPACITY
#define CAPACITY 2 /* The largest offer of an owner. */
#endif
#ifndef MIN_GRANT
#define MIN_GRANT 0 /* On a chain, 1 leaves out the grants below the share. */
#endif
#ifndef FRAMES
#define FRAMES 2 /* Of one grantor in one tick. */
#endif
#ifndef REISSUE
#define REISSUE 0
#endif
#ifndef BOOTS
#define BOOTS 1 /* In a whole run. */
#endif

#define RAISE_BEFORE_CUT 1
#define FREE_AT_LEASE_END 2
#define REBOOT_INTO_SHARE 3
#define IGNORE_WAIVER_END 4
#define RELAY_ANSWERS_FOR_BRANCHES 5
#define STALE_FRAME_IS_FRESH 6
#define GRANT_AT_ONCE_AFTER_BOOT 7
#define IGNORE_EPOCH 8
#define IGNORE_ORDER 9
#define RESERVE_FOR_NO_REISSUE 10
#define RESERVE_FOR_ONE_REISSUE 11
#define ACCEPT_SHORT_RESERVATION 12
#define REISSUE_AFTER_EXPIRY 13
#define REISSUE_SUPERSEDED_GRANT 14
#define ISLAND_KEEPS_LOAN 15
#define ISLAND_IGNORES_WAIVER 16
#define REJOIN_FORGETS_LOANS 17
#define RELAY_LEADS_ISLAND 18
#ifndef MUTANT
#define MUTANT 0
#endif

#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))
#define is_gate(i) ((i) > 0 && !is_relay(i))
#define is_island_root(i) (is_gate(i) && first_branch(i) > 0 && holders[i].sequence == 0)
#define when(condition, action) if :: condition -> action :: else fi

/* The relays that re-issue a grant of site i. */
#if !REISSUE || MUTANT == RESERVE_FOR_NO_REISSUE
#define count_reissues(i) 0
#elif TOPOLOGY != LONG_CHAIN
#define count_reissues(i) ((i) == 0 -> 1 : 0)
#elif MUTANT == RESERVE_FOR_ONE_REISSUE
#define count_reissues(i) ((i) <= 1 -> 1 : 0)
#else
#define count_reissues(i) (2 - (i))
#endif

/* LeasePeriods, and the least length of a relay's waiver. */
#define get_grantor_loan(i) (MUTANT == ACCEPT_SHORT_RESERVATION -> LOAN : LOAN + count_reissues(i))
#define get_holder_loan(i) (is_relay(i) -> LOAN + count_reissues(parent(i)) : LOAN)
#define get_lead(i) (get_grantor_loan(i) + 1)

/* `flow` for `ticks`, then the share. */
typedef Schedule { byte flow; byte ticks };

typedef Holder {
  Schedule allocation;
  byte granted;
  byte waiver_ticks;
  byte sequence; /* Of the grant in force; 0 without a lease. */
  bit epoch;     /* Changes at a boot. */
  bit inherits;  /* After a boot, until the site is sure that it is within its allocation. */
  bit can_reissue;
  byte expired_grant; /* Of the last tick, if `can_reissue`. */
  byte flow      /* What a gate truly passes. */
};

typedef Account {
  Schedule count;
  byte covered_sequence;
  byte covered_max;
  bit has_cut;
  byte cut_sequence;
  byte cut_max;
  bit epoch /* The branch's, as last received. */
};

typedef Grantor { Schedule in_force; byte sequence; byte recovery_ticks };
typedef Grant { bit is_sent; byte flow; bit epoch };
typedef Acknowledgement { byte sequence; byte flow; byte ticks };
typedef Link { Grant grants[FRAMES]; Acknowledgement delayed };

/* A link and an account are indexed by their branch. */
Holder holders[SITES];
Account accounts[SITES];
Grantor grantors[SITES];
Link links[SITES];
byte boot_count;

/* Scratch values, which are zero between steps. */
byte offer, first_target, second_target;
hidden byte s, b, k, counted, horizon, limit, own, issued, waiver_deadline, ceiling, total;

#define get_peak(schedule, base, end) (schedule.ticks >= (end) -> schedule.flow : max(schedule.flow, base))
#define get_minimum(schedule, base, end) (schedule.ticks >= (end) -> schedule.flow : min(schedule.flow, base))
#define get_lease(i) (holders[i].sequence > 0 -> holders[i].granted : \
                     (holders[i].waiver_ticks > 0 -> min(holders[i].granted, share(i)) : share(i)))
#if MUTANT == ISLAND_KEEPS_LOAN
#define get_allowance(i) (is_island_root(i) -> max(holders[i].flow, get_lease(i)) : get_lease(i))
#elif MUTANT == ISLAND_IGNORES_WAIVER
#define get_allowance(i) (is_island_root(i) -> share(i) : get_lease(i))
#else
#define get_allowance(i) get_lease(i)
#endif

#define cover_grant(schedule, base, granted_flow, loan_ticks) \
  when(granted_flow > base, schedule.ticks = loan_ticks); \
  schedule.flow = max(schedule.flow, granted_flow); \
  when(schedule.flow == base, schedule.ticks = 0)

#define lower_to(schedule, base, new_flow, waiver_end) \
  ceiling = new_flow; \
  when(ceiling < base && waiver_end == 0, ceiling = base); \
  if \
  :: ceiling <= schedule.flow -> \
    when(ceiling < base, \
         schedule.ticks = (schedule.flow < base -> max(schedule.ticks, waiver_end) : waiver_end)); \
    schedule.flow = ceiling; \
    when(schedule.flow == base, schedule.ticks = 0) \
  :: else \
  fi

#define age_schedule(schedule, base) \
  when(schedule.ticks > 0, schedule.ticks--); \
  when(schedule.ticks == 0, schedule.flow = base)

inline forget_expired_grant(i) {
  holders[i].can_reissue = false;
  holders[i].expired_grant = 0
}

inline accept_grant(i, number) {
#if MUTANT != REISSUE_SUPERSEDED_GRANT
  forget_expired_grant(i);
#endif
#if MUTANT == REJOIN_FORGETS_LOANS
  when(is_island_root(i) && holders[i].waiver_ticks == 0,
       grantors[i].in_force.flow = share(i); grantors[i].in_force.ticks = 0);
#endif
  holders[i].sequence = number;
  holders[i].granted = links[i].grants[number - 1].flow;
  holders[i].waiver_ticks = WAIVER;
  cover_grant(holders[i].allocation, share(i), holders[i].granted, get_holder_loan(i));
  printf("accept %d %d %d\n", i, number, holders[i].granted)
}

inline release_unused(i, used, used_ticks) {
  waiver_deadline = min(used_ticks, holders[i].waiver_ticks);
  ceiling = get_allowance(i);
  lower_to(holders[i].allocation, share(i), max(used, ceiling), waiver_deadline)
}

inline record_grant(i, number, granted_flow) {
  cover_grant(accounts[i].count, share(i), granted_flow, get_grantor_loan(parent(i)));
  if
  :: accounts[i].has_cut -> accounts[i].cut_max = max(accounts[i].cut_max, granted_flow)
  :: !accounts[i].has_cut && granted_flow < accounts[i].covered_max ->
    accounts[i].has_cut = true;
    accounts[i].cut_sequence = number;
    accounts[i].cut_max = granted_flow
  :: else
  fi;
  accounts[i].covered_max = max(accounts[i].covered_max, granted_flow);
#if MUTANT == RAISE_BEFORE_CUT
  lower_to(accounts[i].count, share(i), granted_flow, WAIVER);
#endif
  links[i].grants[number - 1].is_sent = true;
  links[i].grants[number - 1].flow = granted_flow;
  links[i].grants[number - 1].epoch = accounts[i].epoch
}

inline record_acknowledgement(i, number, acknowledged_flow, waiver_end) {
  printf("acknowledge %d %d %d %d\n", i, number, acknowledged_flow, waiver_end);
  if
  :: number >= accounts[i].covered_sequence ->
    if
    :: accounts[i].has_cut && number >= accounts[i].cut_sequence ->
      accounts[i].covered_sequence = accounts[i].cut_sequence;
      accounts[i].covered_max = accounts[i].cut_max;
      accounts[i].has_cut = false;
      accounts[i].cut_sequence = 0;
      accounts[i].cut_max = 0
    :: else
    fi;
    lower_to(accounts[i].count, share(i), max(acknowledged_flow, accounts[i].covered_max), waiver_end)
  :: else
  fi
}

#if MUTANT == IGNORE_WAIVER_END
#define get_count(i, end) accounts[i].count.flow
#else
#define get_count(i, end) get_peak(accounts[i].count, share(i), end)
#endif

inline sum_counts(i, end) {
  counted = 0;
  for (b : 1 .. SITES - 1) { when(parent(b) == i, counted = counted + get_count(b, end)) }
}

inline record_grants(i) {
  horizon = get_grantor_loan(i);
  horizon = (grantors[i].in_force.flow < share(i) -> max(horizon, grantors[i].in_force.ticks) : horizon);
  sum_counts(i, horizon);
  for (b : 1 .. SITES - 1) {
    if
    :: parent(b) == i ->
      own = get_count(b, horizon);
      if
      :: counted <= offer -> limit = own + offer - counted
      :: counted > offer && counted <= get_minimum(grantors[i].in_force, share(i), horizon) ->
        limit = accounts[b].count.flow
      :: else -> limit = min(accounts[b].count.flow, share(b))
      fi;
      limit = min(limit, (b == first_branch(i) -> first_target : second_target));
      record_grant(b, grantors[i].sequence, limit);
      counted = counted + max(limit, own) - own
    :: else
    fi
  }
  when(counted <= offer, cover_grant(grantors[i].in_force, share(i), counted, get_grantor_loan(i)))
}

inline lower_offer(i) {
  when(!is_relay(i), issued = max(issued, share(i)));
  if
  :: issued >= share(i) ->
    sum_counts(i, grantors[i].in_force.ticks);
    lower_to(grantors[i].in_force, share(i), max(counted, issued), 0)
  :: else ->
    waiver_deadline = WAIVER;
    for (b : 1 .. SITES - 1) {
      when(parent(b) == i && accounts[b].count.flow < share(b) && accounts[b].count.ticks >= get_lead(i),
           waiver_deadline = min(waiver_deadline, accounts[b].count.ticks))
    }
    horizon = get_lead(i);
    horizon = (grantors[i].in_force.flow < share(i) -> max(horizon, grantors[i].in_force.ticks) : horizon);
    sum_counts(i, horizon);
#if MUTANT == RELAY_ANSWERS_FOR_BRANCHES
    counted = 0;
#endif
    lower_to(grantors[i].in_force, share(i), max(counted, issued), waiver_deadline)
  fi
}

inline grant_targets(i) {
  grantors[i].sequence++;
  when(is_relay(i) && holders[i].sequence == 0, printf("reissue %d\n", i));
  printf("grant %d %d %d %d %d\n", i, grantors[i].sequence, offer, first_target, second_target);
  issued = min(offer, max(first_target + second_target, share(i)));
  cover_grant(grantors[i].in_force, share(i), issued, get_grantor_loan(i));
  record_grants(i);
  lower_offer(i);
  horizon = (grantors[i].in_force.flow < share(i) -> grantors[i].in_force.ticks : 0);
  when(is_relay(i), release_unused(i, grantors[i].in_force.flow, horizon));
  when(holders[i].sequence == 0, forget_expired_grant(i));
  offer = 0;
  first_target = 0;
  second_target = 0
}

inline forget_acknowledgement(i) {
  links[i].delayed.sequence = 0;
  links[i].delayed.flow = 0;
  links[i].delayed.ticks = 0
}

inline boot(i) {
  printf("boot %d\n", i);
  if
  :: i > 0 ->
    holders[i].epoch = !holders[i].epoch;
    holders[i].inherits = true;
    forget_expired_grant(i);
    holders[i].sequence = 0;
    holders[i].granted = 0;
    holders[i].waiver_ticks = (MUTANT == REBOOT_INTO_SHARE -> 0 : WAIVER);
    holders[i].allocation.flow = (MUTANT == REBOOT_INTO_SHARE -> share(i) : 0);
    holders[i].allocation.ticks = holders[i].waiver_ticks
  :: else
  fi;
  if
  :: first_branch(i) > 0 ->
    grantors[i].recovery_ticks =
      (MUTANT == GRANT_AT_ONCE_AFTER_BOOT -> 0 : (is_relay(i) -> WAIVER : get_grantor_loan(i)));
    grantors[i].in_force.flow = (is_relay(i) -> 0 : share(i));
    grantors[i].in_force.ticks = (is_relay(i) -> WAIVER : 0)
  :: else
  fi;
  for (b : 1 .. SITES - 1) {
    if
    :: parent(b) == i ->
      accounts[b].count.flow = share(b);
      accounts[b].count.ticks = 0;
      accounts[b].covered_sequence = 0;
      accounts[b].covered_max = 0;
      accounts[b].has_cut = false;
      accounts[b].cut_sequence = 0;
      accounts[b].cut_max = 0;
      forget_acknowledgement(b)
    :: else
    fi
  }
}

/* No number outlives a tick, so numbering starts again, which keeps the state finite. */
inline tick() {
  printf("tick\n");
  for (s : 0 .. SITES - 1) {
    when(is_gate(s), holders[s].flow = min(holders[s].flow, get_allowance(s)));
#if MUTANT != REISSUE_AFTER_EXPIRY
    forget_expired_grant(s);
#endif
    when(REISSUE && is_relay(s) && holders[s].sequence > 0,
         holders[s].can_reissue = true; holders[s].expired_grant = holders[s].granted);
    holders[s].sequence = 0;
    when(holders[s].waiver_ticks > 0, holders[s].waiver_ticks--);
    holders[s].granted = (holders[s].waiver_ticks > 0 -> min(holders[s].granted, share(s)) : 0);
    when(holders[s].granted == share(s), holders[s].waiver_ticks = 0; holders[s].granted = 0);
    age_schedule(holders[s].allocation, share(s));
    age_schedule(accounts[s].count, share(s));
    age_schedule(grantors[s].in_force, share(s));
#if MUTANT == FREE_AT_LEASE_END
    when(accounts[s].count.flow > share(s), accounts[s].count.flow = share(s); accounts[s].count.ticks = 0);
#endif
    accounts[s].covered_sequence = 0;
    accounts[s].cut_sequence = 0;
    grantors[s].sequence = 0;
    when(grantors[s].recovery_ticks > 0, grantors[s].recovery_ticks--);
    when(is_relay(s) && grantors[s].recovery_ticks == 0, holders[s].inherits = false);
    forget_acknowledgement(s);
#if MUTANT != STALE_FRAME_IS_FRESH
    for (k : 0 .. FRAMES - 1) {
      links[s].grants[k].is_sent = false;
      links[s].grants[k].flow = 0;
      links[s].grants[k].epoch = 0
    }
#endif
  }
}

#define get_held(b) ((b) > 0 -> holders[b].allocation.flow : 0)
#if TOPOLOGY == LONG_CHAIN
#define get_sent(b) ((b) > 0 -> holders[3].flow : 0)
#else
#define get_sent(b) (is_relay(b) -> holders[first_branch(b)].flow + holders[second_branch(b)].flow : holders[b].flow)
#endif

/* True flow is checked at all times. The traced quantities are checked except where a boot has erased them. */
#define check_grantor(i) \
  total = get_sent(first_branch(i)) + get_sent(second_branch(i)); \
  assert(total <= CAPACITY); \
  if \
  :: grantors[i].recovery_ticks == 0 -> \
    assert(total <= grantors[i].in_force.flow); \
    assert(get_held(first_branch(i)) + get_held(second_branch(i)) <= grantors[i].in_force.flow); \
    assert(!is_relay(i) || grantors[i].in_force.flow <= holders[i].allocation.flow) \
  :: else \
  fi

inline check_sites() {
  check_grantor(0);
#ifdef MIDDLE
  check_grantor(MIDDLE);
#endif
#if TOPOLOGY == LONG_CHAIN
  check_grantor(2);
#endif
#ifdef REPLAY
  for (s : 0 .. SITES - 1) {
    printf("state %d %d %d %d %d\n", s, get_allowance(s), holders[s].allocation.flow, accounts[s].count.flow,
           grantors[s].in_force.flow)
  }
#endif
  skip
}

#define can_accept(i, number) (number <= FRAMES && links[i].grants[(number - 1) % FRAMES].is_sent && \
    (number > holders[i].sequence || MUTANT == IGNORE_ORDER) && \
    (links[i].grants[(number - 1) % FRAMES].epoch == holders[i].epoch || MUTANT == IGNORE_EPOCH))
/* The echo of the grantor's epoch makes it ignore acknowledgements while it recovers. */
#define can_acknowledge(i) (holders[i].sequence > 0 && !holders[i].inherits && grantors[parent(i)].recovery_ticks == 0)
#define get_waiver_ticks(i) (holders[i].allocation.flow < share(i) -> holders[i].allocation.ticks : 0)
/* Under ISLAND the root only lends. CASCADE has its other grants, but no sibling that borrows its share. */
#define get_min_grant(i) (TOPOLOGY == ISLAND && (i) == 2 -> CAPACITY : MIN_GRANT)
#if MUTANT == RELAY_LEADS_ISLAND
#define get_relay_offer(i) (holders[i].sequence > 0 -> holders[i].granted : share(i))
#else
#define get_relay_offer(i) max(holders[i].granted, holders[i].expired_grant)
#endif

/* A random run needs several steps in each tick and several ticks between boots to reach deep states. */
#ifdef REPLAY
byte idle_count, tick_count;
#define can_boot (tick_count > 30)
#define can_tick (idle_count > 1)
#define count_tick tick_count++; idle_count = 0
#define count_boot tick_count = 0
#else
#define can_boot (boot_count < BOOTS)
#define can_tick true
#define count_tick skip
#define count_boot boot_count++
#endif

proctype run_site(byte i) {
  do
  :: d_step { i > 0 && can_accept(i, 1) -> accept_grant(i, 1); check_sites() }
  :: d_step { i > 0 && can_accept(i, 2) -> accept_grant(i, 2); check_sites() }
  :: d_step { i > 0 && can_accept(i, 3) -> accept_grant(i, 3); check_sites() }
  :: d_step { is_gate(i) && holders[i].flow != get_allowance(i) ->
       holders[i].flow = (holders[i].flow < get_allowance(i) -> get_allowance(i) : holders[i].flow - 1);
       check_sites() }
  :: d_step { is_gate(i) && holders[i].flow <= holders[i].allocation.flow ->
       printf("release %d %d\n", i, holders[i].flow);
       release_unused(i, holders[i].flow, WAIVER);
       holders[i].inherits = false;
       check_sites() }
  :: d_step { i > 0 && accounts[i].epoch != holders[i].epoch -> accounts[i].epoch = holders[i].epoch }
  :: d_step { i > 0 && can_acknowledge(i) ->
       waiver_deadline = get_waiver_ticks(i);
       record_acknowledgement(i, holders[i].sequence, holders[i].allocation.flow, waiver_deadline);
       check_sites() }
#ifndef PROMPT_ACKNOWLEDGEMENTS
  :: d_step { i > 0 && can_acknowledge(i) ->
       links[i].delayed.sequence = holders[i].sequence;
       links[i].delayed.flow = holders[i].allocation.flow;
       links[i].delayed.ticks = get_waiver_ticks(i) }
  :: d_step { links[i].delayed.sequence > 0 ->
       record_acknowledgement(i, links[i].delayed.sequence, links[i].delayed.flow, links[i].delayed.ticks);
       check_sites() }
#endif
  :: atomic { first_branch(i) > 0 && grantors[i].recovery_ticks == 0 && grantors[i].sequence < FRAMES &&
              (!is_relay(i) || holders[i].sequence > 0 || holders[i].can_reissue || MUTANT == RELAY_LEADS_ISLAND) ->
       select(offer : get_min_grant(i) .. (is_relay(i) -> get_relay_offer(i) : CAPACITY));
       select(first_target : get_min_grant(i) .. offer);
       select(second_target : 0 .. (second_branch(i) > 0 -> offer - first_target : 0));
       d_step { grant_targets(i); check_sites() } }
  :: d_step { can_boot -> count_boot; boot(i); check_sites() }
  :: d_step { i == 0 && can_tick -> count_tick; tick(); check_sites() }
#ifdef REPLAY
  :: d_step { i == 0 && !can_tick -> idle_count++ }
#endif
  od
}

init {
  atomic {
    d_step {
      for (s : 0 .. SITES - 1) {
        holders[s].allocation.flow = share(s);
        accounts[s].count.flow = share(s);
        grantors[s].in_force.flow = share(s);
        printf("site %d %d %d %d\n", s, (s == 0 -> 0 : parent(s)), share(s), is_relay(s))
      }
      skip
    }
    run run_site(0);
    run run_site(1);
    run run_site(2);
#if SITES > 3
    run run_site(3)
#endif
  }
}
