-- The hash slot of a user ID, for haproxy.cfg. docs/clients.md defines it under "Routing by user".
core.register_converters("compute_slot", function(user_id)
    local padded_id = user_id .. string.rep("\0", 7)
    local state = (#user_id + 1) * 0x9E3779B97F4A7C15
    for start = 1, #user_id, 8 do
        state = state ~ string.unpack("<i8", padded_id, start)
        state = (state ~ (state >> 30)) * 0xBF58476D1CE4E5B9
        state = (state ~ (state >> 27)) * 0x94D049BB133111EB
        state = state ~ (state >> 31)
    end
    return state >> 56
end)
