# `make check` searches each configuration of leases.pml exhaustively, and requires each mutant to
# break an assertion. It needs spin and a C compiler, and about 1 GB for each parallel job.

BUILD_DIRECTORY ?= ../build/spec
JOB_COUNT ?= $(shell nproc | awk '{ print ($$1 > 4) ? 4 : $$1 }')

# One configuration with every fault on the largest tree would not finish, so each takes a part.
REORDER := -DFRAMES=2 -DBOOTS=0
REBOOT := -DFRAMES=1 -DBOOTS=1
LOSS := -DFRAMES=1 -DBOOTS=0 -DPROMPT_ACKNOWLEDGEMENTS

CONFIGURATIONS := siblings_reorder siblings_reboot relay_loss cousins_loss cascade_reboot chain_reboot \
                  reissue_cousins reissue_reorder reissue_reboot reissue_twice island_loss
siblings_reorder := -DTOPOLOGY=SIBLINGS $(REORDER)
siblings_reboot := -DTOPOLOGY=SIBLINGS $(REBOOT)
relay_loss := -DTOPOLOGY=RELAY $(LOSS)
cousins_loss := -DTOPOLOGY=COUSINS $(LOSS)
cascade_reboot := -DTOPOLOGY=CASCADE $(REBOOT) -DPROMPT_ACKNOWLEDGEMENTS
chain_reboot := -DTOPOLOGY=CHAIN $(REBOOT)
reissue_cousins := -DREISSUE $(cousins_loss)
reissue_reorder := -DREISSUE -DTOPOLOGY=CHAIN $(REORDER) -DPROMPT_ACKNOWLEDGEMENTS
reissue_reboot := -DREISSUE $(chain_reboot) -DPROMPT_ACKNOWLEDGEMENTS
reissue_twice := -DREISSUE -DTOPOLOGY=LONG_CHAIN $(LOSS) -DMIN_GRANT=1
island_loss := -DTOPOLOGY=ISLAND $(LOSS)

MUTANTS := RAISE_BEFORE_CUT FREE_AT_LEASE_END REBOOT_INTO_SHARE IGNORE_WAIVER_END \
           RELAY_ANSWERS_FOR_BRANCHES STALE_FRAME_IS_FRESH GRANT_AT_ONCE_AFTER_BOOT IGNORE_EPOCH IGNORE_ORDER \
           RESERVE_FOR_NO_REISSUE RESERVE_FOR_ONE_REISSUE ACCEPT_SHORT_RESERVATION REISSUE_AFTER_EXPIRY \
           REISSUE_SUPERSEDED_GRANT ISLAND_KEEPS_LOAN ISLAND_IGNORES_WAIVER REJOIN_FORGETS_LOANS RELAY_LEADS_ISLAND
RAISE_BEFORE_CUT := $(siblings_reboot)
FREE_AT_LEASE_END := $(siblings_reboot)
REBOOT_INTO_SHARE := $(siblings_reboot)
IGNORE_WAIVER_END := $(siblings_reboot)
RELAY_ANSWERS_FOR_BRANCHES := $(relay_loss)
STALE_FRAME_IS_FRESH := $(siblings_reboot)
GRANT_AT_ONCE_AFTER_BOOT := $(siblings_reboot)
IGNORE_EPOCH := -DTOPOLOGY=SIBLINGS -DFRAMES=2 -DBOOTS=1 -DPROMPT_ACKNOWLEDGEMENTS
IGNORE_ORDER := $(siblings_reorder)
RESERVE_FOR_NO_REISSUE := $(reissue_cousins)
RESERVE_FOR_ONE_REISSUE := $(reissue_twice)
ACCEPT_SHORT_RESERVATION := $(reissue_cousins)
REISSUE_AFTER_EXPIRY := $(reissue_cousins)
REISSUE_SUPERSEDED_GRANT := $(reissue_reorder)
ISLAND_KEEPS_LOAN := $(island_loss)
ISLAND_IGNORES_WAIVER := $(island_loss)
REJOIN_FORGETS_LOANS := $(island_loss)
RELAY_LEADS_ISLAND := $(cousins_loss)

# Arguments: spin's options, the compiler's options. Leaves pan's output in the target's directory.
search = mkdir -p $(BUILD_DIRECTORY)/$@ && cd $(BUILD_DIRECTORY)/$@ && \
  spin -DWAIVER=4 $(1) -a $(CURDIR)/leases.pml && \
  $(CC) $(2) -w -DSAFETY -DNOFAIR -DNOREDUCE -DMEMLIM=4000 -o pan pan.c && \
  { ./pan -m4000000 -w23 -n > result.txt || true; }
result = $(BUILD_DIRECTORY)/$@/result.txt

.PHONY: check $(CONFIGURATIONS) $(MUTANTS)
check:
	@$(MAKE) --no-print-directory -j$(JOB_COUNT) $(CONFIGURATIONS) $(MUTANTS)

$(CONFIGURATIONS):
	@$(call search,$($@),-O1)
	@grep -q 'errors: 0' $(result) && ! grep -Eiq 'too small|not completed' $(result) || { cat $(result); false; }
	@echo "$@: P4 holds in all $$(awk '/states, stored/ { print $$1 }' $(result)) states"

$(MUTANTS):
	@$(call search,$($@) -DMUTANT=$@,-O0)
	@grep -q 'assertion violated' $(result) || { echo "mutant $@ was not caught"; false; }
	@echo "mutant $@: caught"
