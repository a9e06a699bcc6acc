(* The reference PLC program for control block version 2 of docs/plc.md, in IEC 61131-3 Structured Text.

   It follows plc_program.py rule by rule. NO COMPILER OR PLC HAS RUN IT: adapt it to yours, and prove the result with
   `stormmesh-controller --test-plc`.

   It has two gates or pumps; set ACTUATOR_COUNT and the bounds of the arrays for yours. Map `Registers` to the holding
   registers from `control_block` on, with `word_order = "low_first"`. The Modbus server must not write between the
   statements of one scan, and must copy each request whole. Declare the instance of Site in RETAIN-capable memory. *)

TYPE
  (* The values of one actuator that outlast a power cut. *)
  RetainedActuator : STRUCT
    KeyEpoch, KeySequence : UDINT;
    WasRunning : BOOL;
    RunStateAge : UDINT := 2147483647;
    StartAges : ARRAY[0..63] OF UDINT;  (* The oldest first. *)
    StartCount : INT;
    OrderVersion : UDINT;
    Slots : ARRAY[0..3] OF UDINT;
    LastOrderId, EndedOrderId, OverrideId : UDINT;
    OverrideState : UINT;
    IsLatchedLocally : BOOL;
    LocalLatchCount : UINT;
    LocalLatchAge : UDINT := 2147483647;
  END_STRUCT;

  ControlBlock : ARRAY[0..135] OF WORD;  (* 16 + 60 * ACTUATOR_COUNT registers. *)
END_TYPE

FUNCTION ReadUdint : UDINT
  VAR_INPUT Offset : INT; END_VAR
  VAR_IN_OUT Registers : ControlBlock; END_VAR
  ReadUdint := DWORD_TO_UDINT(SHL(WORD_TO_DWORD(Registers[Offset + 1]), 16) OR WORD_TO_DWORD(Registers[Offset]));
END_FUNCTION

FUNCTION WriteUdint : BOOL
  VAR_INPUT Offset : INT; Value : UDINT; END_VAR
  VAR_IN_OUT Registers : ControlBlock; END_VAR
  Registers[Offset] := DWORD_TO_WORD(UDINT_TO_DWORD(Value) AND 16#FFFF);
  Registers[Offset + 1] := DWORD_TO_WORD(SHR(UDINT_TO_DWORD(Value), 16));
  WriteUdint := TRUE;
END_FUNCTION

(* The third edition defines DWORD_TO_REAL and REAL_TO_DWORD as transfers of the bits. Many systems convert the
   number instead: use their own means in these two functions. *)
FUNCTION DecodeReal : REAL
  VAR_INPUT Bits : UDINT; END_VAR
  DecodeReal := DWORD_TO_REAL(UDINT_TO_DWORD(Bits));
END_FUNCTION

FUNCTION EncodeReal : UDINT
  VAR_INPUT Value : REAL; END_VAR
  EncodeReal := DWORD_TO_UDINT(REAL_TO_DWORD(Value));
END_FUNCTION

(* Later - Earlier, modulo 2^32. From 2^31 on, Later is the earlier time. *)
FUNCTION SubtractClocks : UDINT
  VAR_INPUT Later, Earlier : UDINT; END_VAR
  IF Later >= Earlier THEN
    SubtractClocks := Later - Earlier;
  ELSE
    SubtractClocks := 4294967295 - (Earlier - Later) + 1;
  END_IF;
END_FUNCTION

FUNCTION AdvanceAge : UDINT
  VAR_INPUT Age, Elapsed : UDINT; END_VAR
  AdvanceAge := MIN(Age + Elapsed, 2147483647);
END_FUNCTION

FUNCTION_BLOCK Actuator
  VAR_INPUT
    StatusOffset, CommandOffset : INT;
    IsPump, HasCutOut, HasFloat : BOOL;
    Clock, Elapsed : UDINT;
    IsFirstScan, HasWatchdogExpired : BOOL;
    Position : REAL;  (* A pump's is 0 exactly while it is stopped. *)
    IsLatchSwitchOn, IsCutOutActive, IsFloatActive : BOOL;
  END_VAR
  VAR_IN_OUT
    Kept : RetainedActuator;
    Registers : ControlBlock;
  END_VAR
  VAR_OUTPUT
    IsLockedOut : BOOL;  (* Inhibit the drive. *)
    IsDriven : BOOL;     (* Otherwise follow Target. If neither is set, your own logic decides. *)
    Target : REAL;
    HasAppliedCommand : BOOL;
  END_VAR
  VAR
    ChangeAge, CutOutAge, OverrideRemaining : UDINT;
    OverrideSetting : REAL;
  END_VAR
  VAR_TEMP
    Kind : UINT;
    Setting : REAL;
    SampleAge, KeyEpoch, KeySequence, OrderId, Operand, EndedId : UDINT;
    Slots : ARRAY[0..3] OF UDINT;
    Index, SlotIndex : INT;
    IsValid, MustFreeze, IsRunning : BOOL;
    Flags : WORD;
  END_VAR
  VAR CONSTANT
    MAX_AGE : UDINT := 2147483647;
    KIND_SET : UINT := 0; KIND_LOCK_OUT : UINT := 1; KIND_RELEASE : UINT := 2;
    KIND_OVERRIDE : UINT := 3; KIND_RETURN : UINT := 4;
    ENDED_BY_ORDER : UINT := 0; RUNNING : UINT := 1; EXPIRED : UINT := 2;
    ENDED_BY_LOCAL_LATCH : UINT := 3; ENDED_BY_RESTART : UINT := 4;
  END_VAR

  (* Rule 5: program start. *)
  MustFreeze := IsFirstScan;
  IF IsFirstScan THEN
    IsDriven := FALSE;
    ChangeAge := MAX_AGE;
    CutOutAge := 0;
    IF Kept.OverrideState = RUNNING THEN Kept.OverrideState := ENDED_BY_RESTART; END_IF;
    WriteUdint(CommandOffset + 20, 0, Registers);
    WriteUdint(CommandOffset + 22, 0, Registers);
  END_IF;
  ChangeAge := AdvanceAge(ChangeAge, Elapsed);

  (* A pump's starts in the last hour, whoever caused them. *)
  Kept.RunStateAge := AdvanceAge(Kept.RunStateAge, Elapsed);
  FOR Index := 0 TO Kept.StartCount - 1 DO
    Kept.StartAges[Index] := Kept.StartAges[Index] + Elapsed;
  END_FOR;
  IsRunning := IsPump AND Position > 0.0;
  IF Kept.StartCount > 0 AND (Kept.StartAges[0] >= 3600000 OR Kept.StartCount = 64) THEN
    Kept.StartCount := Kept.StartCount - 1;
    FOR Index := 0 TO Kept.StartCount - 1 DO
      Kept.StartAges[Index] := Kept.StartAges[Index + 1];
    END_FOR;
  END_IF;
  IF IsRunning <> Kept.WasRunning THEN
    Kept.WasRunning := IsRunning;
    Kept.RunStateAge := 0;
    IF IsRunning THEN
      Kept.StartAges[Kept.StartCount] := 0;
      Kept.StartCount := Kept.StartCount + 1;
    END_IF;
  END_IF;

  (* Rule 4: the local latch. *)
  Kept.LocalLatchAge := AdvanceAge(Kept.LocalLatchAge, Elapsed);
  IF IsLatchSwitchOn <> Kept.IsLatchedLocally THEN
    Kept.IsLatchedLocally := IsLatchSwitchOn;
    IF IsLatchSwitchOn THEN Kept.LocalLatchCount := Kept.LocalLatchCount MOD 65535 + 1; END_IF;
    Kept.LocalLatchAge := 0;
    Kept.OrderVersion := Kept.OrderVersion + 1;
    IF Kept.OverrideState = RUNNING THEN Kept.OverrideState := ENDED_BY_LOCAL_LATCH; END_IF;
    ChangeAge := 0;
    MustFreeze := TRUE;
  END_IF;
  IsLockedOut := Kept.IsLatchedLocally OR Kept.Slots[0] <> 0 OR Kept.Slots[1] <> 0 OR Kept.Slots[2] <> 0 OR
                 Kept.Slots[3] <> 0;

  (* The override's countdown. *)
  OverrideRemaining := OverrideRemaining - MIN(OverrideRemaining, Elapsed);
  IF Kept.OverrideState = RUNNING AND OverrideRemaining = 0 THEN Kept.OverrideState := EXPIRED; END_IF;

  (* Rule 6: the watchdog. A command of this scan restarts it. *)
  IF HasWatchdogExpired THEN IsDriven := FALSE; END_IF;

  (* Rule 1: a command is considered once, because its key is then erased. *)
  KeyEpoch := ReadUdint(CommandOffset + 20, Registers);
  KeySequence := ReadUdint(CommandOffset + 22, Registers);
  WriteUdint(CommandOffset + 20, 0, Registers);
  WriteUdint(CommandOffset + 22, 0, Registers);
  Kind := WORD_TO_UINT(Registers[CommandOffset]);
  Setting := DecodeReal(ReadUdint(CommandOffset + 2, Registers));
  SampleAge := SubtractClocks(Clock, ReadUdint(CommandOffset + 4, Registers));
  IsValid := (KeyEpoch > Kept.KeyEpoch OR (KeyEpoch = Kept.KeyEpoch AND KeySequence > Kept.KeySequence)) AND
             SampleAge <= MAX_AGE AND SubtractClocks(ReadUdint(CommandOffset + 6, Registers), Clock) <= MAX_AGE;

  IF Kind = KIND_SET OR Kind = KIND_RETURN THEN
    (* Rule 2. *)
    IsValid := IsValid AND NOT IsLockedOut AND MIN(ChangeAge, Kept.RunStateAge) >= SampleAge;
    IF IsValid THEN
      Target := Setting;
      IsDriven := Kind = KIND_SET;
      ChangeAge := 0;
      MustFreeze := FALSE;
    END_IF;
  ELSE
    (* Rule 3. *)
    OrderId := ReadUdint(CommandOffset + 12, Registers);
    Operand := ReadUdint(CommandOffset + 14, Registers);
    IsValid := IsValid AND ReadUdint(CommandOffset + 8, Registers) = Kept.OrderVersion AND
               (Kind = KIND_LOCK_OUT OR Kind = KIND_RELEASE OR (Kind = KIND_OVERRIDE AND NOT IsLockedOut));
    EndedId := 0;
    SlotIndex := -1;
    Slots := Kept.Slots;
    FOR Index := 3 TO 0 BY -1 DO
      IF Kind <> KIND_OVERRIDE AND Operand <> 0 AND Slots[Index] = Operand THEN
        Slots[Index] := 0;
        EndedId := Operand;
      END_IF;
      IF Slots[Index] = 0 THEN SlotIndex := Index; END_IF;
    END_FOR;
    FOR Index := 0 TO 3 DO
      IF Slots[Index] = OrderId THEN SlotIndex := Index; END_IF;
    END_FOR;
    IsValid := IsValid AND (Kind <> KIND_LOCK_OUT OR SlotIndex >= 0);
    IF IsValid THEN
      IF Kept.OverrideState = RUNNING AND (Kind <> KIND_RELEASE OR Operand = Kept.OverrideId) THEN
        Kept.OverrideState := ENDED_BY_ORDER;
        EndedId := Kept.OverrideId;
      END_IF;
      IF Kind = KIND_LOCK_OUT THEN
        Slots[SlotIndex] := OrderId;
        MustFreeze := TRUE;
      ELSIF Kind = KIND_OVERRIDE THEN
        Kept.OverrideId := OrderId;
        Kept.OverrideState := RUNNING;
        OverrideSetting := Setting;
        OverrideRemaining := Operand - MIN(Operand, SampleAge);
      END_IF;
      IF Kind = KIND_LOCK_OUT OR IsLockedOut THEN ChangeAge := 0; END_IF;
      Kept.Slots := Slots;
      Kept.OrderVersion := ReadUdint(CommandOffset + 10, Registers);
      Kept.LastOrderId := OrderId;
      Kept.EndedOrderId := EndedId;
      IsLockedOut := Kept.IsLatchedLocally OR Slots[0] <> 0 OR Slots[1] <> 0 OR Slots[2] <> 0 OR Slots[3] <> 0;
    END_IF;
  END_IF;
  HasAppliedCommand := IsValid;
  IF IsValid THEN
    Kept.KeyEpoch := KeyEpoch;
    Kept.KeySequence := KeySequence;
  END_IF;
  IF MustFreeze THEN Target := SEL(IsPump, Position, 0.0); END_IF;
  IF Kept.OverrideState <> RUNNING THEN OverrideRemaining := 0; END_IF;

  (* Rules 7 and 8: the float and the cut-out. *)
  IF IsFloatActive AND Target < 1.0 THEN IsDriven := FALSE; END_IF;
  CutOutAge := SEL(IsCutOutActive, 0, AdvanceAge(CutOutAge, Elapsed));
  IF IsDriven AND CutOutAge >= 10000 THEN Target := 0.0; END_IF;

  Flags := BOOL_TO_WORD(IsDriven) OR SHL(BOOL_TO_WORD(Kept.IsLatchedLocally), 1) OR
           SHL(BOOL_TO_WORD(IsCutOutActive), 3) OR SHL(BOOL_TO_WORD(IsFloatActive), 4) OR
           SHL(BOOL_TO_WORD(HasCutOut), 5) OR SHL(BOOL_TO_WORD(HasFloat), 6);
  Registers[StatusOffset] := Flags;
  Registers[StatusOffset + 1] := INT_TO_WORD(Kept.StartCount);
  WriteUdint(StatusOffset + 2, EncodeReal(Target), Registers);
  WriteUdint(StatusOffset + 4, Kept.KeyEpoch, Registers);
  WriteUdint(StatusOffset + 6, Kept.KeySequence, Registers);
  WriteUdint(StatusOffset + 8, ChangeAge, Registers);
  WriteUdint(StatusOffset + 10, Kept.RunStateAge, Registers);
  WriteUdint(StatusOffset + 12, Kept.OrderVersion, Registers);
  FOR Index := 0 TO 3 DO
    WriteUdint(StatusOffset + 14 + 2 * Index, Kept.Slots[Index], Registers);
  END_FOR;
  WriteUdint(StatusOffset + 22, Kept.LastOrderId, Registers);
  WriteUdint(StatusOffset + 24, Kept.EndedOrderId, Registers);
  WriteUdint(StatusOffset + 26, Kept.OverrideId, Registers);
  WriteUdint(StatusOffset + 28, EncodeReal(OverrideSetting), Registers);
  WriteUdint(StatusOffset + 30, OverrideRemaining, Registers);
  Registers[StatusOffset + 32] := UINT_TO_WORD(Kept.OverrideState);
  Registers[StatusOffset + 33] := UINT_TO_WORD(Kept.LocalLatchCount);
  WriteUdint(StatusOffset + 34, Kept.LocalLatchAge, Registers);
END_FUNCTION_BLOCK

PROGRAM Site
  VAR_INPUT
    Clock : UDINT;       (* The system's free-running millisecond counter. *)
    IsFirstScan : BOOL;  (* The system's flag: after power-up, and after each change from stop to run. *)
    HasFloat, IsFloatActive : BOOL;
    IsPump, HasCutOut, IsLatchSwitchOn, IsCutOutActive : ARRAY[0..1] OF BOOL;
    Positions : ARRAY[0..1] OF REAL;
  END_VAR
  VAR_IN_OUT
    Registers : ControlBlock;
  END_VAR
  VAR RETAIN
    Kept : ARRAY[0..1] OF RetainedActuator;
    WrittenRegisters : ARRAY[4..15] OF WORD;  (* The boot counter, the synced key and the test stamp. *)
    ProgramStartCount : UDINT;
  END_VAR
  VAR
    Actuators : ARRAY[0..1] OF Actuator;  (* Wire their outputs to the drives. *)
    PreviousClock, Elapsed, HeartbeatAge, Deadline : UDINT;
    Index : INT;
  END_VAR
  VAR CONSTANT
    ACTUATOR_COUNT : INT := 2;
  END_VAR

  IF IsFirstScan THEN
    FOR Index := 4 TO 15 DO
      Registers[Index] := WrittenRegisters[Index];
    END_FOR;
    WriteUdint(10, 0, Registers);
    ProgramStartCount := ProgramStartCount + 1;
    PreviousClock := Clock;
    HeartbeatAge := 2147483647;
  END_IF;
  FOR Index := 4 TO 15 DO
    WrittenRegisters[Index] := Registers[Index];
  END_FOR;
  Elapsed := SubtractClocks(Clock, PreviousClock);
  PreviousClock := Clock;

  (* Rule 6: a heartbeat is considered once, because it is then erased. *)
  HeartbeatAge := AdvanceAge(HeartbeatAge, Elapsed);
  Deadline := ReadUdint(10, Registers);
  WriteUdint(10, 0, Registers);
  IF Deadline <> 0 AND SubtractClocks(Deadline, Clock) <= 2147483647 THEN HeartbeatAge := 0; END_IF;

  FOR Index := 0 TO ACTUATOR_COUNT - 1 DO
    Actuators[Index](
      StatusOffset := 16 + 36 * Index, CommandOffset := 16 + 36 * ACTUATOR_COUNT + 24 * Index,
      IsPump := IsPump[Index], HasCutOut := HasCutOut[Index], HasFloat := HasFloat,
      Clock := Clock, Elapsed := Elapsed, IsFirstScan := IsFirstScan, HasWatchdogExpired := HeartbeatAge >= 60000,
      Position := Positions[Index], IsLatchSwitchOn := IsLatchSwitchOn[Index],
      IsCutOutActive := IsCutOutActive[Index], IsFloatActive := IsFloatActive,
      Kept := Kept[Index], Registers := Registers);
    IF Actuators[Index].HasAppliedCommand THEN HeartbeatAge := 0; END_IF;
  END_FOR;

  Registers[0] := 2;
  Registers[1] := INT_TO_WORD(ACTUATOR_COUNT);
  WriteUdint(2, Clock, Registers);
  WriteUdint(12, ProgramStartCount, Registers);
END_PROGRAM
